# After a hub restore, an approval without effect was shown

**Today.** Release 0.4 deleted this recovery and its tests. A late approval now always shows as `approved`, so a restore does not change it. The rest of this entry is from the time of the bug.

**Found by** an independent model tester of histories, in five requests of one random history.

**Symptom.** An approval lost the race with a rejection or withdrawal, and read `pending`. After a restore of the hub it read `approved`, and after another `pending`.

**Cause.** A recovery inferred the hub's order from the order of the hospital's ledger. An approval can precede the outcome there, and reach the hub after it.

**Fix.** The outcome's entry names the recording hospital if the hub lacked its decision. A recovery discards that hospital's approval.

**What remains (open).** The hub is lost before that hospital has committed the entry. Naming every undecided hospital in each entry would cover that, but
a request with 1,000 datasets would write 14 MB of notices, and 256 of them would not fit in a report. A bitmap over the request's datasets would be small, and was not tried. The request's outcome never changes.

**Tests.** `test_a_restore_keeps_whether_an_approval_preceded_the_rejection` in `tests/hub/test_lost_results.py`, and an expected failure in `tests/hub/test_restore_limits.py`.
