# A link that stalls makes a large upload start again (open)

**Found by** an independent model tester of the [fixes to narrow links](large-messages-block-narrow-link.md). Before them, the same run failed too.

**Symptom.** A link of 1 Mbit/s stalled for 2 s in every 4 s. An envelope of 1.9 MB missed a deadline of 60 s three times of three, after 3.6 MB had been sent.
At the same mean rate without stalls it took 31 to 41 s. The hospital is excluded and not charged.

**Cause.** A stall looks like a silent gateway, so the hospital's client moves to another and avoids the first for 10 s. Each gateway keeps only its own slices.

**Why it is open.** No fix was built. The slices and the report with their key would have to stay with one gateway through a silence. Reports are ordered,
so every other run would then wait for a gateway that may be dead. The alternative is for gateways to fetch uploads from each other, which needs a new call.
A longer deadline works: the upload is sent at most once to each gateway that keeps it.

**Test.** `test_an_upload_outlasts_the_failovers_that_a_stalling_link_causes` in `tests/owner/test_narrow_links.py` is an expected failure.
