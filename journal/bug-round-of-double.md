# round(double, n) put apparent ties in another group than DuckDB

**Found by** an independent model tester of SQL. A patient's mean of 6.85 rounded to 6.9, and to 6.8 in DuckDB: 140 patients for 160.

**Cause.** The compiler computed `round(x * 10^n) / 10^n`. The double nearest to 6.85 is below it, but the product rounds up to 68.5. DuckDB rounds the exact value.

**Fix.** From version 3, Dekker's product gives the sign of the product's error, and a product that was rounded up moves to the next double below it.
A second form beside a plain one for inference was rejected: a tie at the end of a range would fall outside the inferred keys. A noised value keeps the
plain form, since it has no exact tie. The first fix kept it for all values over cells, and a reviewer showed that a join on a rounded key then gave 0 for 300.

**What remains.** The form repeats its argument about 20 times, so three chained rounds compiled for 17 s. An argument of over 100 terms, such as that of a
second round in one `SELECT`, keeps the plain form; a CTE between the steps avoids that. A primitive in all three executors would close it, and was not tried.

**Test.** `tests/query/test_sql_number_types.py`.
