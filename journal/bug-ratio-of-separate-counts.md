# A ratio of two separately bounded counts is biased (open)

**Found by** a model's review of the project's own records.

**Symptom.** With `max_rows_per_patient = 3`, 3 events in 30 visits give a ratio of 100% for 10%, if the counts are two
columns that the reader divides, or come from two `SELECT`s.

**Cause.** Only aggregates of one `SELECT` that meet in an expression share a sample (shared-samples.md). Here the
numerator keeps all 3 of its rows, and the denominator 3 of 30.

**Status.** No fix was attempted. One sample for all columns would make a filtered count depend on the other columns.
Two `SELECT`s can read different relations, which have no rows in common to sample.

**Test.** `tests/aggregator/test_result_claims.py`, as an expected failure: `test_ratio_of_separate_counts_is_unbiased`.
