# Intervals of extremes, deviations and clamped curves over cells almost never covered

**Found by** independent model testers of the clients, of SQL and of studies.

**Symptom.** The 95% intervals of `MAX`, `STDDEV`, `CORR` and of a survival curve with `GREATEST(deaths, 0)` held the
noise-free value in about 0% of runs.

**Cause.** A replicate added simulated noise to totals that were already noised. The estimate of a convex function is
biased, and the replicates had that bias twice.

**Fix.** Estimates are computed as before. Beside them, each replicate is now a range, under interval arithmetic, and
each value has an enclosure that follows from simultaneous 99.5% bounds on all totals (`aggregator/bounds.py`).
Enclosures decide comparisons, orders and NULL. A maximum or quantile subtracts the largest simulated error of its
arguments. A sum allows for three times the curvature that pairs of opposite replicates show, and reads the enclosure of
a term that is near a pole or a step. A quotient includes its pole, as Fieller's interval does, and a function with a
minimum extends to its tangent. The allowance for curvature and the narrowing of a sum's enclosure are approximations,
which the generated test checks; they are not proved.

**Cost.** An end can be infinite. Combining a release of 300 to 1,000 values took 5 to 9 ms of CPU time on a busy
machine, against 1 ms. A join of 133,956 rows took 5 s and 1.4 GB, against 1 s and 0.9 GB. These are median widths over
40 trials with 12 hospitals, with the trials that covered in parentheses:

| Expression | 12 cells of 2,000 to 5,300, epsilon 1: before | after | 40 cells of 100, epsilon 2: before | after |
|---|--:|--:|--:|--:|
| A cell's mean | 0.281 (38) | 0.294 (38) | 5.81 (39) | 5.63 (39) |
| A cell's ratio | 0.639 (40) | 0.630 (38) | 12.7 (39) | 12.1 (39) |
| Survival | 0.00671 (38) | 0.00667 (38) | 0.0709 (38) | 0.0713 (39) |
| `MAX(n)` | 112 (38) | 132 (38) | 35 (0) | 79 (37) |
| `STDDEV(n)` | 33.1 (38) | 32.9 (37) | 9.46 (0) | 23.1 (40) |
| `MEDIAN(n)` | 70.8 (35) | 163 (40) | 11.8 (39) | 94 (40) |
| Mean of means | 0.0993 (37) | 0.107 (34) | 0.961 (38) | 3.01 (40) |
| Sum of ratios | 2.63 (38) | 2.48 (37) | 78.3 (38) | 26,700 (40) |

The last three rows covered before and are now wider than needed: a quantile over cells always, and an aggregate of
means or ratios when a count's enclosure reaches 0.

**Wrong guesses.** Extending to the tangent only at the end left `1 / (1 + n * n)` and `LEAST(n * n, 1)` uncovered at n
= 0, since a steep outer function magnifies a tiny miss. It now also happens before each steep function and each clamp.
A maximum of squares then still covered in 55% of trials, because the slope of a square grows with its own error. A
maximum or quantile now reads the enclosure of each curved argument.

**Test.** `tests/aggregator/test_interval_coverage.py`: `test_interval_covers_a_nonlinear_expression` and
`test_interval_covers_a_generated_expression`, against DuckDB.
