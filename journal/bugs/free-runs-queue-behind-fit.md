# During a fit, a burst of free runs queued in reservations and blocked other runs

**Found by** an independent model tester of the fixes to charges. It was a regression of [protecting fits from plain runs](plain-run-takes-budget-of-fit.md).

**Symptom.** With 98% of each budget left and one hospital paused, 250 reused runs followed a fit. Only 89 were submitted, and another researcher's run on the healthy hospitals raised `OverloadedError` after 45 s.
Without any fault, 500 free runs during a fit took 38.9 s, against 5.5 s without the fit.

**Cause.** The hub added the full epsilon of each plain run to what follows the fit. Past the spare amount, every run reserved its full price, and waited for all earlier ones.

**Fix.** A plain run that allows reuse is not added. It needs a reservation only if its own epsilon passes the spare amount of a fit whose check has finished, which takes a near limit.
All 250 runs were then submitted, the other run took 0.2 s, and the 500 took 6.1 s.

**Rejected.** Asking the hospitals whether each run is free doubles the burst, and a paused hospital does not answer. Subtracting a run once it proves free comes too late for a burst.

**What remains.** Several such runs that are charged can together take a fit's budget, as any plain run could in 0.4. That needs a near limit, while the queue formed in ordinary use.

**Test.** `test_run_that_may_be_free_waits_for_a_fit_only_if_its_own_epsilon_does_not_fit` in `tests/hub/test_reservation_gaps.py`. The test after it is the expected failure.
