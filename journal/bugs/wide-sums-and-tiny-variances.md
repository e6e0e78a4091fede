# One patient's sums past 64 bits, and variances of close values

## Sums

The compiler checked a patient's counts and sums for 4,096 rows, where an import admits 100,000 and a
join gives 2^24. `HAVING sum(total_cost * 2000000) + 1 > 0` missed a patient with 5,000 rows, and a
sum over the pairs of 100 rows was NULL.

| Option | Outcome |
|---|---|
| Refuse what overflows for the true number of rows | The first plan. It refuses `sum(value_as_number)` and `sum(quantity)` in OMOP, whose terms reach 1e15 units. |
| Make such a sum a double | `sum(a) - sum(b) = 0.1` would become wrong for ordinary patients. |
| Leave out patients with more rows | It changes answers that are right. |
| Saturate the sum, as 0.3 did | Two saturated sums are equal, and arithmetic on one is wrong. Refusing that arithmetic also refuses `total / days` in OMOP. |
| 128-bit kernels | More C, and products still overflow. |
| **A double beside each exact value that can overflow** | Chosen. |

`optimizer/wide_numbers.py` runs after pairs have been rewritten, so it knows each operator's true
bound on rows, and leaves other plans as they are. The exact value is used wherever it exists, so
ordinary patients keep every digit. Past 64 bits a number has the 15 digits of a double. A remainder,
a text and a distinct count need every digit, and are refused. The second sum is not free over
pairs: the estimate for one patient's sum of OMOP values over a join rose from 0.06 to 0.19 s.

## Variances

`n * sum(x * x) - sum(x) ** 2` cancels if the values are close together. A group can subtract its
minimum first, but no one offset suits all frames of a window or all matches of a subquery.

| Option | Outcome |
|---|---|
| Merge (count, mean, M2) states, as DuckDB does | Not built. In the DuckDB executor, its rounding would depend on how other patients' rows are batched, which breaks the sensitivity. |
| Subtract each frame's own minimum from its rows | It needs every pair of rows, which is padded to seconds. |
| **Exact sums of limbs, from which the minimum is subtracted afterwards** | Chosen, where the plain formula can fail. |
| Limbs for every variance | Simpler, but much slower where the plain formula is right. |

CPU milliseconds for a million rows of 100,000 patients, the best of four on a busy machine:

| Statistic | Before | Limbs everywhere | Chosen |
|---|---|---|---|
| `stddev(hba1c)` in a frame | 9 | 33 | 8 |
| `stddev(total_cost)` by patient | 44 | 24 | 26 |
| `stddev(total_cost)` in a frame | 146 | 148 | 130 |
| `corr(ln(total_cost), age / 7)` by patient | 451 | 5,851 | 441 |
| `stddev(age / 7)` in a frame | 166 | 1,055 | 462 |
| `stddev(age / 7)` in a correlated subquery | 18 | 1,163 | 690 |

The last two are the price of the right answer. They also get a limit of 32,768 and 65,536 stored
rows, and so another release. A double is scaled to 63 bits by its public range, which halved their
time against a window for each patient's largest value. Only a range over 2^24 needs that window.
