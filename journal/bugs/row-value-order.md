# ORDER BY (a, b) DESC kept another row if an item was NULL

**Found by** an independent model tester of studies. `row_number()` over such an order counted 0 for 50.

**Cause.** Each item got the NULLS LAST of the whole term. Within a row value, DuckDB takes NULL as the greatest.

**Fix.** From version 3, so does each item.

**Tests.** `tests/query/test_sql_names_and_lists.py`.
