# The intervals of `MAX` over cells and of a capped square missed their values (partly open)

Independent model testers found both. Over 366 counts of about 115, the interval of `MAX` covered in half of the runs. `least(x * x, 2)` covered 0 in 1 of 720 intervals.

**Cause.** The maximum allowed only for the noise of the cells that are certainly not empty. But those are certain because of their own large noise.
A square's interval reaches its minimum through the curvature of its replicates, which a cap had already removed.

**Fix.** A maximum or a quantile allows for the noise of every possible cell. Where `LEAST`, `GREATEST`, `CASE` or `COALESCE` has several possible results, each is extended to its tangent before they are merged.
Stored results get the new intervals, since intervals are computed on reading.

**Open.** The estimates of `MAX`, `MIN` and `COUNT(DISTINCT)` of values within their noise of each other stay biased, within their intervals. Three corrections of `MAX` were tried
on 366 cells, each with the sum of three Laplace noises of scale 10, whose deviation is 24.5. The table has the mean error of 400 trials, with its deviation in parentheses.

| Cells | Plain maximum | Bootstrap correction | James-Stein shrinkage | Nonparametric empirical Bayes |
|---|--:|--:|--:|--:|
| All equal | 85 (15) | 58 (24) | 3 (5) | 18 (27) |
| One is 50 larger | 36 (15) | 9 (24) | -46 (5) | -29 (29) |
| One is 100 larger | 5 (20) | -12 (29) | -93 (8) | -41 (44) |
| One is 250 larger | -1 (25) | -1 (25) | -195 (19) | -1 (25) |

Each moves the bias to other data. With any of them, `WHERE n = (SELECT max(n) FROM cells)` would also match no row.

**Why no estimate can do it.** Let P be the distribution of the release if all k cells are equal, and Q that if one random cell is larger by d. With p as the distribution of one cell's
noise, Q's chi-square divergence from P is c / k, where c is the sum over x of p(x - d)² / p(x), less 1. By the Cauchy-Schwarz inequality, the means of any estimate under P and Q differ by at
most its deviation under P times the root of c / k.

- For d = 50, c is 13.3 and that root is 0.19. The true maxima differ by 50. So an estimate without bias in both cases has a deviation of at least 262, and one that is as precise as a single
  cell has a bias of at least 22 in one of them. `MIN` is symmetric.
- For d = 1, the root is 0.0022, and the true distinct counts are 1 and 2. An unbiased count then has a deviation of at least 450, which is more than the number of cells.

An independent model tester reproduced these figures, and noted that they bound only estimates that read each cell's total. With the three partials, c is 43.6 for d = 50, so the least
deviation is 145 and the least bias 20.8. For d = 1 the least deviation is 191, which still exceeds the 182.5 that a count between 1 and 366 can have. So no usable estimate is unbiased.
The argument does not show that the plain maximum, whose bias is 85, is the best.

**Tests.** `tests/aggregator/test_extreme_values.py`, which has an expected failure for the bias.

An independent model reader checked the argument for what remains, and found it sound.
