# Stacking two counts with UNION ALL made them share the row bound

**Found by** an independent model tester of studies. An unpivoted count of deaths was 13 for 100.

**Cause.** A union's column counted as one expression of the measures of all its branches.

**Fix.** From version 3, `NoiseFlow` records through which branch each measure comes. Measures of different branches meet only in an aggregate or a window.

**Test.** `test_aggregations_that_meet_in_no_ratio_keep_their_own_rows` in `tests/query/test_ratio_samples.py`.
