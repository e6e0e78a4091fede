# Two concurrent fits of one client each passed the check of the budgets

**Found by** an independent model tester of the clients' fixes.

**Symptom.** A hospital with a budget of 3 paid 3 for two fits of epsilon 2, and was in only one.

**Cause.** A fit's check neither read the client's open runs nor counted among them.

**Fix.** Runs and fits share one reservation. A fit's unpaid rounds count as one open run until the fit ends.

**Cost.** Near a limit, a run or a fit waits for the end of an earlier fit. The hub now [orders those of all clients](steps-pass-a-limit.md).

**Test.** `test_concurrent_fits_of_one_client_pay_only_for_whole_fits` in `tests/promises/test_wasted_charges.py`.
