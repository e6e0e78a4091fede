# A restore kept amounts in the other accountant's units

Found by a model's reading of the code, and by an independent model tester of histories.

**Symptom.** If the lost history had changed the accountant, `escrow_used` read 228 of 1, or 0.729 of 0.1, and release stayed strict.
One debit was counted as two.

**Cause.** Totals had the units of the current accountant, while a backup's held debit and the forfeited allowance had those of
another. The conversion assumed the default budget.

**Fix.** Every total is [a charge in epsilon](zcdp-budget-change-rescales-spending.md), so nothing is converted. Lost zCDP
envelopes can have more epsilon than their share of the allowance, so after a recovery a dataset cannot return to `basic` that year.

**Test.** `test_no_amount_is_left_in_the_units_of_the_backup` and `test_lost_zcdp_envelopes_fix_the_accountant` in
`tests/owner/test_repeated_restores.py`. The simulator now counts the lost envelopes of both accountants.
