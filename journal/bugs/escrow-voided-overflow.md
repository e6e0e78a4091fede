# `escrow_voided` overflowed, and no replica of the hospital started again

Found by independent model testers of limits and of the design.

**Symptom.** With a zCDP budget of 1e7 and an allowance of 1e9, two voided debits made the stored budget undecodable.

**Cause.** The allowance was converted to units of rho without a bound, and a total's bound was checked only when it was decoded.

**Fix.** The allowance counts charges in epsilon, which are at most 1e9. Totals decode at any size, so a state that 0.2 stored opens,
and the upgrade converts it.

**Test.** `test_voided_escrow_at_the_largest_amounts_leaves_a_state_that_opens` in `tests/owner/test_charges.py`.
