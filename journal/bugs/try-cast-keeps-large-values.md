# TRY_CAST kept values that do not fit its type

**Found by** an independent model tester of analyses. `TRY_CAST(text AS DECIMAL(4, 2))` is a usual way to clean laboratory values, and kept 100 where DuckDB has NULL.

**Cause.** Every integer and decimal has 64 bits here, and a cast read only the scale of its type. For `CAST` DuckDB has no answer to compare with, since it raises an error.

**Fix.** From version 3, `TRY_CAST` tests the range of its type, unless the public range is within it. Up to 2^15 units, that range also bounds keys and sums. A reviewer showed that a wider one let a useless mean pass without `[bounds]`.

**Test.** `tests/query/test_sql_try_cast.py`.
