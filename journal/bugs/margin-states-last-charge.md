# The result of a relative margin stated the charge of only its last step

**Found by** an independent model tester of the clients' fixes.

**Symptom.** "The run took 0.000977921", directly above "met after 2 runs". The ledger had twice that.

**Cause.** Reports and the console added up the steps, but a result's own remarks knew only its run.

**Fix.** `AccuracyReport` has the total charges, including those of a discarded step, and the remarks state them.

**Test.** `test_relative_margin_states_the_charge_of_all_steps` in `tests/cli/test_interrupted_spending.py`.
