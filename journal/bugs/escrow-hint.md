# The console misstated the default escrow allowance

**Found by** an independent model tester of clients. The policy form said that an empty field is the whole budget. It is a quarter.

**Cause.** The default changed twice, and the hint once. **Fix.** The hint says a quarter.

**Test.** `test_the_hint_states_the_default_escrow_allowance` in `tests/console/test_budgets.py`.
