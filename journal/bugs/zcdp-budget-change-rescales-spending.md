# Under zCDP, a budget change rescaled past spending and reopened an exhausted cap

Found by independent model testers of histories, of SQL and of the console.

**Symptom.** After 9 of pure epsilon, a move to zCDP and a budget of 20, `spent` read 1.89, and a researcher at her cap of 4 got
45 more runs. A year that began under zCDP had the same fault, and so had the escrow allowance.

**Cause.** Totals were costs, and were turned into epsilon by the present ratio of budget to rho, which is not constant.

**Fix.** Each debit has a charge in epsilon, fixed when it is held: a run that takes a share of the remaining rho is charged that
share of the remaining budget. Spending, caps and the allowance count charges. The filter counts epsilon and rho apart from them.
Without a budget change the amounts are as before, apart from rounding. The upgrade converts stored totals once.

**Rejected.** One rate for the whole year is simpler, but a budget raised from 5 to 10 would then have rho 0.62 instead of 1.09.

**Test.** `tests/owner/test_charges.py`, whose random histories are compared with a floating-point model of the privacy loss.
