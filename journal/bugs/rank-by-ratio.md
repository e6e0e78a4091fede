# A rank by a ratio was inverted

**Found by** an independent model tester of SQL. `RANK() OVER (ORDER BY COUNT_IF(...) / COUNT(*))` ranked a rate of
10% above one of 50%.

**Cause.** Only selected expressions and filters were traced to find the aggregates that must keep the same rows.
Bounded separately to 3 rows, 3 of 30 became 3 of 3.

**Fix.** The `ORDER BY` and `PARTITION BY` of each window over cells are traced too, which includes an inner `LIMIT`.
It can change a release, so it applies from [version 3](../statistic-version-3.md).

**Cost.** None.

**Tests.** `test_the_counts_of_a_ratio_in_a_window_keep_the_same_rows` in `tests/query/test_sql_shapes.py`.
