# At epsilon 7, the interval of a total over many cells covered 25% of the time

**Found by** an independent model tester of studies, as a regression of [the new intervals](shared-replicates.md).

**Cause.** Simulated noise was continuous with the variance of the discrete noise, and was then rounded. Below a scale of
about 0.25, rounding removed most of that variance.

**Fix.** Below a scale of 2, the noise is drawn exactly, as a difference of two negative binomial samples. NumPy cannot
draw those for the largest scales, which stay continuous.

**Test.** `test_interval_covers_a_total_of_many_cells_whose_noise_is_mostly_zero` in `tests/aggregator/test_interval_coverage.py`.
