# ORDER BY took an earlier column in place of an alias with its name

**Found by** an independent model tester of studies. `SELECT *, abs(n - 45) AS n ... ORDER BY n LIMIT 1` kept another row than DuckDB.

**Cause.** A name meant the first output column that has it. In DuckDB it means the last alias.

**Fix.** From version 3 the last alias takes precedence, in `ORDER BY`, `DISTINCT ON` and `GROUP BY`.

**Tests.** `tests/query/test_sql_names_and_lists.py`.
