# round(double, n) put apparent ties in another group than DuckDB

**Found by** an independent model tester of SQL. A patient's mean of 6.85 rounded to 6.9, and to 6.8 in DuckDB: 140 patients for 160.

**Cause.** The compiler computed `round(x * 10^n) / 10^n`. The double nearest to 6.85 is below it, but the product rounds up to 68.5. DuckDB rounds the exact value.

**Fix.** From version 3, the operator `round_product` rounds a product that looks like a half by the sign of its error. The kernels and the aggregator get that from a fused multiply-add, and DuckDB from Dekker's product.
A second form beside a plain one for inference was rejected: a tie at the end of a range would fall outside the inferred keys. A noised value keeps the
plain form, since it has no exact tie. The first fix kept it for all values over cells, and a reviewer showed that a join on a rounded key then gave 0 for 300.

**A failed attempt.** The compiler first wrote Dekker's product in existing operators, which repeated the argument about 20 times, so three chained rounds compiled for 17 s.
Long or already rounded arguments then kept the plain form, and its error.

**Test.** `tests/query/test_sql_number_types.py`.
