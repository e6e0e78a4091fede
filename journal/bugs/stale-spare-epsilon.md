# A fit's spare epsilon omitted a run that was admitted during its check

**Found by** an independent model tester of the core. It was a gap in the fix of [a run that passes a fit's check](run-passes-check-of-fit.md).

**Symptom.** A hospital had 1.6 left. A fit of 1 started, a shared run of 0.3 followed within 50 ms, and a plain run of 0.5 after round 1. In 3 and 8 of 14 attempts, the fit left out that hospital after it had paid 0.5.

**Cause.** The client computed the spare epsilon before the commit that ends the check. It checked again only if the fit itself no longer fitted beside the runs in that commit's reply.

**Fix.** It also checks again if that reply gives another spare epsilon. The script then had 14 whole fits.

**Cost.** One more commit in that case, which is rare because the amount is a power of two. Until that commit, the hub still admits plain runs by the earlier amount.

**Test.** `test_spare_epsilon_of_a_fit_counts_a_run_that_was_admitted_during_its_check` in `tests/promises/test_wasted_charges.py`.
