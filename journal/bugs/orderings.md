# Six kinds of ordering were dropped or misbound

**Found by** independent model testers of SQL and of the clients. `LIMIT` kept other rows than in DuckDB, ranks were
reversed, and the earliest visit stood for the latest.

**Cause.** Each had its own. `DISTINCT` dropped a sort key that was not selected. Windows without `ORDER BY` ignored
the order of a sorted subquery, and so did `first()` and a correlated `LIMIT 1`. `#1` named a column of `FROM`. With
`ROLLUP`, a sort expression saw an alias in place of a column. After a set operation, a position found the first
column of the same name.

**Fix.** `DISTINCT` keeps the first duplicate in the order. Functions of a position use `QueryBlock.input_order`. `#1`
is a position, and positions are found by identity. Such a sort expression is computed before the union of subtotals,
and a subtotal's key that is both a column and an alias is refused. It can change a release, so it applies from
[version 3](../statistic-version-3.md).

**Cost.** A sort where the order had been ignored.

**Tests.** `ORDERED_TEMPLATES`, `sorted rows` and `alias of a column` in `tests/query/test_sql_shapes.py`.
