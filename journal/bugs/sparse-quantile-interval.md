# The interval of a quantile of sparse values covered in half of the runs

**Found by** an independent model tester of studies.

**Symptom.** The upper quartile of the values 30, 90 and 360 was outside its interval in 50% of runs.

**Cause.** A replicate counted the bins below the rank. Over a run of empty bins, noise crosses the rank often, so that
count ends within the gap and rarely at its edge.

**Fix.** The interval runs from the first to the last bin that a test of its own cumulative count does not reject.

**Test.** `tests/aggregator/test_interval_coverage.py`: `test_interval_covers_a_quantile_of_sparse_values`.
