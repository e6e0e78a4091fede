# A NULL in a subtotal lost its key's type

**Found by** an independent model tester of SQL. Under `ROLLUP(hba1c)`, `coalesce(hba1c, 7) // 2` was 3 in the subtotal rows, for DuckDB's 3.5.

**Cause.** A constant NULL takes the type of the values beside it, and the expansion of subtotals put one in place of each absent key. `NULL::DOUBLE`
had the same mistake.

**Fix.** From version 3, both are a cast of NULL, which widens other numbers and is folded afterwards.

**Test.** `test_a_null_keeps_its_type` in `tests/query/test_sql_number_types.py`.
