# A resumed plain run takes the budget of a later fit (open)

**Found by** an independent model tester of the core.

**Symptom.** A hospital had 1.2 left. A reboot of the hub interrupted a plain run of 0.5 before its debit. A fit of 1 started, and the run was resumed after round 1. The fit left out that hospital, after it had paid 0.5.

**Cause.** A check counts the running and the reserved runs. An interrupted run without a reservation is neither, and its resumption does not pass the rule for admissions.

**Options.** These were judged by reading, and none was built.

- A check could count interrupted runs. One that nobody resumes would then block every check near that limit for good.
- The hub could refuse a resumption past a fit's spare epsilon. It would also refuse the automatic resumption of runs that the fit has already counted, and of those whose debits exist, after every reboot. Each caller of a resumption would need the wait of a plain run, and the hub would have to lease a run that is already admitted.

**Test.** `test_interrupted_plain_run_is_ordered_against_a_later_fit` in `tests/hub/test_reservation_gaps.py` is the expected failure.
