# After a move to zCDP, a refund and a lower budget admitted a loss of 3.6 under a budget of 2

Found by an independent model tester of histories.

**Symptom.** A settled strict debit of 2 was refunded after the move, the budget was lowered to 2, and 36 runs at 0.1 passed.

**Cause.** Epsilon and rho shared one total, so refunded epsilon bought rho at the rate of the move. The correction for a lowered
budget assumed that only debits which were held at the move could be refunded.

**Fix.** The filter keeps the epsilon of basic debits and the rho of zCDP debits apart, and requires the rho to fit in what that
epsilon leaves of the budget.

**Test.** `test_the_refund_of_a_settled_debit_buys_no_rho_under_a_lowered_budget` and the random histories in `tests/owner/test_charges.py`.
