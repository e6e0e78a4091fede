# A sum of no values counted as 0 in aggregates over cells

**Found by** an independent model tester of analyses. The mean of monthly bed days was 1,655, with an interval of 1,637 to 1,673, for 5,000.

**Cause.** The fix for [empty cells](empty-cells-in-aggregates.md) took a sum for NULL only in a cell without rows. It is also NULL if no row has a
value, and so is a sum over only empty cells.

**Fix.** Such a sum may be NULL while its enclosure has 0, unless one of its terms is certain. A release of version 3 lists the sums that can lack
values. Taking every sum for nullable would widen the mean of `SUM(CASE ... ELSE 0 END)`. Sums of such sums and `COALESCE(x, 0)` stay as narrow.

The first version took every group to exist only through its rows. The same tester showed that a correlated subquery's does not. Its new test
then showed that the compiler took an aggregate without `GROUP BY` for never NULL, and so counted it. From version 3 it may have no rows.
`COALESCE(SUM(x), 99)` and `IS NULL` had the same mistake without an aggregate above them.

**Cost.** The estimate still reads 0, since a count of the values would take a share of epsilon. Only the interval covers DuckDB's answer.

**Tests.** `tests/aggregator/test_empty_cells.py`, the tests with `may_be_null` in their name.
