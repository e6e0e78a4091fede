# Totals shared their simulated noise

**Found by** independent model testers of the clients and of SQL.

**Symptom.** A total over 9,861 cells was covered in 41 to 50% of runs. The difference of two values that are 32,768
apart in a partial had an interval of width 0.

**Cause.** All replicates were shifted windows of one pool of 32,768 samples.

**Fix.** The pool is gone, and every total has its own samples. The seed derives from the totals, so a result still
reads the same each time, and the sampling error of few replicates is not the same in every run.

**Cost.** Samples are drawn for each result.

**Test.** `tests/aggregator/test_interval_coverage.py`: `test_distant_values_of_a_partial_have_independent_noise` and
`test_total_of_the_largest_release_has_the_margin_of_its_noise`, with 98,304 values.
