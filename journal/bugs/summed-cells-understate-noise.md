# Estimators understated the noise of a sum of cells

An independent model tester of estimates added up 111 cells for each of 1,000 groups, on real processes. A count of Table 1 had the interval (203, 203) for 200.

**Cause.** A cell's variance came from its 95% margin, which is a whole number. That margin can be half a patient below 1.96 deviations, and is 0 for small noise. It is right for one cell, but the variances were then added up.

**Fix.** In `inference/cells.py` and `inference/means.py`, the variance of a count or a sum is at least that of its noise. The margin still counts where it is wider, as for the heavier tails of one hospital's Laplace noise.

| Case | Before | After |
|---|--:|--:|
| Table 1 at epsilon 4, intervals that cover, of 1,000 | 203 | 975 |
| A risk of 0.5% at epsilon 8, of 1,000 | 766 | 990 |
| Table 1 of 24 cells, 5 hospitals at epsilon 3, in one process | 87.6% | 96.8% |
| Rejections of a null log-rank test, 12 hospitals at epsilon 8, in one process | 13.3% | 4.8% |

**Cost.** Intervals are wider where a cell's noise is under about two patients.

**Test.** `test_a_sum_of_cells_with_small_noise_is_covered` in `tests/inference/test_estimator_coverage.py`.
