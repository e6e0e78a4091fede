# A run that arrived during a fit's check took the fit's budget

**Found by** an independent model tester of the core. It was a regression of [letting free runs pass a fit](free-runs-queue-behind-fit.md).

**Symptom.** A hospital had 1.05 left. A fit of 1 started, and 5 to 20 ms later a shared request ran at 0.3. In 5 of 14 attempts the fit left out that hospital, after it had paid 0.5.

**Cause.** The hub admits a run that allows reuse while a fit's check is unfinished. The run followed the fit in the hub's order, so the check did not count it either.

**Fix.** The commit that ends the check now places every run admitted so far before the fit. The client takes the budgets from that commit's reply, and checks once more if those runs could leave too little.
The script then showed no exclusion in 14 attempts: 5 fits were refused without a charge, and 9 were whole.

**Rejected.** Requiring a reservation during the check would again queue a burst of free runs that starts with a fit.

**Cost.** Near a limit, such a run overtakes the fit, which waits for it and can be refused. No call is added otherwise.

**Tests.** `test_fit_counts_a_run_that_was_admitted_during_its_check` in `tests/promises/test_wasted_charges.py`, and `test_only_the_runs_admitted_before_the_end_of_its_check_precede_a_fit` in `tests/hub/test_reservation_gaps.py`.
