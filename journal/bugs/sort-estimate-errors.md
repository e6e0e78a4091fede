# The estimate of sorts crashed the compiler, and limited distinct visits

Both came with the [estimate of sorts](answer-time-large-patient.md). An independent model tester of analyses found the first, and an existing test the second.

**How it showed.** A sort by `coalesce(z, n)`, with z always NULL, raised `ValueError`. `count(DISTINCT visit_id)` with a filter or a key got a row limit.

**Cause.** A column without values counted as 0 codes, and 0 times infinity is NaN. A visit's identifier counted as 62 bits, although it is stored as a rank.

**Fix.** Every column has at least one code, and a rank at most 100,000. That sort was measured at 10.6 ms for 100,000 rows, and is estimated at 8.5 ms.

A second model tester found two mistakes in that fix. A domain with two infinite ends still gave NaN. And a rank alone counted as a narrow sort, at half of
its measured 7 ms; it is a wide one again.

**Tests.** `tests/privacy/test_sort_estimates.py` and `tests/query/test_sql_cutoffs.py`.
