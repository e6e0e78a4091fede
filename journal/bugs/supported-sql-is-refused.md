# `ROLLUP(age >= 65)`, `GROUPING(alias)` and `<> ALL (list)` were refused with a false cause

An independent model tester of the clients found them.

**Cause.** sqlglot ends a subtotal's key at a comparison, and reads `ALL` before a list as a function. The expansion of subtotals took the argument of `GROUPING` for a selected column.

**Fix.** The parser reads any expression there, also in `CUBE` and `GROUPING SETS`. `ALL` takes a list, and `GROUPING` resolves aliases as `GROUP BY` does.

**Test.** `test_supported_sql_equals_duckdb` in `tests/query/test_sql_ambiguities.py`.
