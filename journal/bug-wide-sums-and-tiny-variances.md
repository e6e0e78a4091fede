# One patient's sum overflowed to NULL, and a tiny variance lost its digits

Found by an independent model tester of SQL. The variance of large decimals was found while fixing it.

**How it showed.** `HAVING sum(total_cost * 2000000) > 0` missed a patient with 5,000 rows. `var_pop` of doubles near 920 that differ by 0.00001 was wrong in a window.
With `GROUP BY`, so was that of two decimals near 10,000,000 that differ by 0.1.

**Cause.** Sums, means and the limbs of doubles provided for 4,096 rows, where an import admits 100,000 and a join gives 2^24. A variance is computed from sums
of squares, which cancel. Only doubles in a group were shifted toward 0 first.

**Fix,** from version 3:

- Limbs are as wide as the relation's bound on rows allows, so a sum of doubles cannot overflow.
- If an exact sum can overflow at that bound, it is also summed as doubles. A mean, and a division or cast of the sum in its `SELECT`, use that past 64 bits.
  The sum itself is then the largest value of its type, which compares with smaller values, and clamps, as the true sum does.
- A window shifts and scales by its partition. Its offset is the partition's value nearest 0, or 0 between signs: the minimum would cost every frame its digits
  after one negative outlier.
- In a group, an integer or a decimal that can pass 2^20 units has its minimum subtracted, exactly.

**A regression of that fix.** It first converted such decimals to doubles, and covered joins too. An independent model tester of SQL found that a deviation of OMOP's laboratory values over a
join then ran in DuckDB, and missed the default deadline. Over pairs of rows, only a sum or mean of doubles now gets the fix; the rest still provides for 4,096 terms and is not shifted.

**What remains.** Each has an expected failure in `tests/query/test_sql_known_differences.py`. Arithmetic on a sum or count of over 4,096 rows can still pass 64 bits, and is then NULL. Two saturated sums are equal, and
arithmetic on one, as in an outer `SELECT`, gives too small a number, so a condition that NULL made false can now be wrongly true.

| Option | Why not |
|---|---|
| Check all arithmetic for 100,000 rows | It refuses `sum(value_as_number)` in OMOP, and a written `count(*) * sum(age * total_cost)` |
| Make such a sum a double | `sum(a) - sum(b) = 0.1` would become wrong for ordinary patients |
| Leave out patients with more rows | It changes answers that are right now |
| A double beside every exact expression, or 128-bit kernels | It would be right, and was not built |

A variance still loses its digits in a correlated subquery, for decimals also in a window or over pairs, and in a frame whose spread is a millionth of its distance from the partition's offset. An offset for each frame needs
every pair of rows, which is padded to seconds. DuckDB's own method depends on the order of its terms, and so on other patients.

**Cost.** Two or three more sums for such a sum or mean, and one or two window functions for such a variance. That lowers the limit on stored rows of 6 of that tester's
107 statistics, all with a variance or regression in a window or a subquery, to 32,768 or 16,384.

**Tests.** `tests/query/test_sql_wide_sums.py`.
