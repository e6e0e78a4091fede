# The interval of the largest cell missed its count

**Found by** an independent model tester of the clients.

**Symptom.** `ORDER BY n DESC LIMIT 1` over 366 cells of 10 gave intervals such as (44, 110), and covered in 0 of 40
runs.

**Cause.** A row that was selected for its large noise had the margin of a row chosen in advance.

**Fix.** If noised conditions keep r of the m rows that may meet them, intervals have the error rate 5% times r / m. The
margin of a count or sum is exact, and others are extrapolated. A clear winner has r = m, and so keeps its interval.

**Cost.** All rows of such a result have wider intervals, also those far from the threshold.

**Test.** `tests/aggregator/test_interval_coverage.py`: the `LIMIT 1` cases of
`test_interval_covers_a_nonlinear_expression`.
