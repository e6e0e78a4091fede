# Cells within their noise count together toward extremes and distinct counts

**Problem.** `MIN`, `MAX` and `COUNT(DISTINCT x)` are computed from a noised count of patients for each declared value. The estimates read only the cells
that exceed their noise alone, so at epsilon 1 they found 51 of 109 values. The intervals covered, but the result did not say that the estimate is biased.

**Decision.** `aggregator/rare_values.py` also uses the other cells, group by group.

- Noise is symmetric, so an empty cell is as likely below -t as above t. The distinct count adds the largest excess of cells above t over cells below -t that is
  at least 3.3 standard deviations. This needs no formula for the noise, so it holds for unequal epsilons too.
- A range of 1, 2, 4 or more adjacent cells whose total exceeds its noise proves a patient at or beyond its inner end. The extreme is the outermost such end.
  The tests share an error rate of 0.5%.
- Every result with such a column has a notice that gives the direction of the bias.

These are means of 200 trials, with the root mean squared error in parentheses, from `experiments/rare_values.py`. "Normal" is 1,897 patients on 301 declared values.

| Data | Epsilon, hospitals | Maximum | Before | Now | Distinct | Before | Now | Unbiased |
|---|---|---|---|---|---|---|---|---|
| Normal | 1, 1 | 188 | 156 (32) | 170 (18) | 112 | 53 (59) | 105 (13) | (18) |
| Normal | 1, 3 | 188 | 154 (34) | 165 (23) | 112 | 45 (67) | 99 (18) | (293) |
| Normal | 0.1, 3 | 188 | NULL | 136 (52) | 112 | 0 (112) | 45 (72) | (6e7) |
| 90 full cells of 111 | 1, 3 | 89 | 89 (0) | 89 (0) | 90 | 90 (0) | 90 (0) | (89) |
| 5 full cells of 2,000 | 1, 3 | 4 | 4 (0) | 5 (20) | 5 | 5 (0) | 5 (0) | (925) |

The last row's error of 20 is the price of the range tests: in about one result of 200, noise proves a patient who does not exist. The estimator applies where the
aggregate reads the table of cells directly. Behind a filter, a window or a join, only the certain cells count.

| Option that lost | Why |
|---|---|
| Invert the noise, which gives an unbiased distinct count | The last column. Each hospital multiplies its error, also on data that is now exact. |
| A threshold of 2.5 standard deviations for the excess | With 5 full cells of 10,000, it averaged 9 to 12. It gained at most 3 on the normal data. |
| The threshold t with the highest lower confidence limit | Within 0.6 of the largest excess in 18 settings. |
| A change point of the running total | Not built. It has no control of its error rate, so it would pass a sharp edge, such as an age of 89, that is now exact. |

**What no estimator can avoid.** Let the data D have the maximum m, and let D' add one patient with the largest declared value M. Under epsilon-DP, every outcome
is at most e^epsilon times as likely on D' as on D.

- An estimate that stays within the declared values and is unbiased on D' must be M with probability 1. It is then M on D too, and so on all data.
- An estimate that passes m in 0.5% of runs on D does so in at most 1.4% of runs on D' at epsilon 1. Being right on D means missing that patient.
- An unbiased estimate may leave the range. By the Chapman-Robbins bound, its variance on D is then at least (M - m)² / ((e^epsilon - 1)(1 - e^-epsilon)). For
  m = 188 and M = 300 at epsilon 1, that is a standard deviation of 107, against an error of 18.

The first holds for a distinct count too, with D' as data that has every declared value once. It also holds for Gaussian noise, but the figures of the other two do not. An unbiased distinct count exists, and lost in the table above.
One hospital could release its own distinct count with little noise, but those of several hospitals do not add up to that of their union.

**A bug that the notice showed.** An aggregate of keys reads no measure, so a release did not list it among the columns that a cut-off affects. With ages declared up to
50, the maximum was 50 with no wider interval. The reader now derives those columns from the output plan. A bound on the lost rows does not limit them, since one row can hide a value, so a detected cut-off opens their intervals.

**Only releases that declare it.** All of this was written in commit 01d45d39 for every release, also for a written `SELECT max(x) FROM (... GROUP BY x)`, which 0.5 accepts.
But an export states its rows and its cut-offs' columns, and its verification computes them again. So a new estimate would make a true export of 0.5 fail, and change the values of an approved request.
The compiler therefore sets `has_value_tables` for the SQL that 0.5 refused, and only such a release gets the new estimates. The written form still tends to give the largest declared value, within its interval.
