# Two separately bounded columns divide to 1.0 for 0.1 (open)

An independent model tester confirmed this known issue. Each patient has 3 inpatient stays among 30 visits, and the bound is 3. Both columns are 3,000.

**Cause.** Each aggregate keeps its own rows. The stays are exact, and the visits are cut off; the result says so, and their interval is open above.

**Why it is open.** Give each of 1,000 patients 3 stays, and either 27 or 297 other visits. Both columns and the count of cut-off patients are the same, for true
quotients of 0.1 and 0.01. Any fixed set of bounded sums has such a pair of datasets, and one patient with very many rows changes the quotient while
differential privacy hides her. That holds for any row bound below the patients' rows; a second tester confirmed it, and noted that a bound of `patient_row_limit` is unbiased, with far more noise. So no point estimate is right in general. The most that can be done is a notice and an interval that is open above, and the result has both
when it detects the cut-off. Refusing two counts of one `SELECT` would refuse ordinary tables, whose reader may never divide them. An independent model tester gave this argument.

**Wrong guesses.** The first argument was that no release under this bound makes both the first column and the quotient right. That tester refuted it: on these data,
`count_if(x)` and `avg(x::INT)` give 3,000 and 0.106. That is an extrapolation, which holds only if all patients are alike. With 500 patients of 3 stays and 500 of
57 other visits it gives 0.5 for 0.05, and so does a ratio that the SQL computes from shared rows.

**Test.** The expected failure `test_ratio_of_separate_counts_is_unbiased[columns]` in `tests/aggregator/test_result_claims.py`.
