# After one cut of a link, callers did not fail over in the next

Found by an independent model tester of histories under faults.

**Symptom.** The link to one hub machine was cut twice, 2 s apart. Calls failed over in under a second in the first cut, and waited up to 15 s in the
second. Healthy hospitals were excluded from runs with a deadline of 5 s.

**Cause.** The ping that had waited through the first cut, 7 s, became the link's round trip. That sets the next ping's timeout and postpones the hedge,
and each later ping only halves it.

**Fix.** A ping that had already timed out raises the estimate at most to its timeout. A link that has really become slow doubles the estimate with each ping.

**Rejected.** Unreleased work kept the raw sample until the next ping. A cut before that ping would still have met it.

**Cost.** After a link suddenly becomes slow, a few more calls are hedged.

**Test.** `test_a_ping_that_has_waited_through_a_cut_does_not_become_the_round_trip` in `tests/transport/test_group_client.py`.
