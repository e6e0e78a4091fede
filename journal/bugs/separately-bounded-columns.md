# Two separately bounded columns divide to 1.0 for 0.1 (open)

An independent model tester confirmed this known issue. Each patient has 3 inpatient stays among 30 visits, and the bound is 3. Both columns are 3,000.

**Cause.** Each aggregate keeps its own rows. The stays are exact, and the visits are cut off; the result says so, and their interval is open above.

**Why it is open.** No release under this bound makes both the first column and the quotient right: they would imply 30,000 visits, or 30 for each patient, which is ten times the approved sensitivity.
Sharing one sample gives the right quotient, but 300 stays for 3,000, which breaks a column that is right today. Refusing two counts of one `SELECT` would refuse ordinary tables, whose reader
may never divide them. A ratio that the SQL computes does share its rows. This argument has not been checked independently.

**Test.** The expected failure `test_ratio_of_separate_counts_is_unbiased[columns]` in `tests/aggregator/test_result_claims.py`.
