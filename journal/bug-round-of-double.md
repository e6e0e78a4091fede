# round(double, n) put apparent ties in another group than DuckDB

**Found by** an independent model tester of SQL. A patient's mean of 6.85 rounded to 6.9, and to 6.8 in DuckDB: 140 patients for 160.

**Cause.** The compiler computed `round(x * 10^n) / 10^n`. The double nearest to 6.85 is below it, but the product rounds up to 68.5. DuckDB rounds the exact value.

**Fix.** From version 3, Dekker's product gives the sign of the product's error, and a product that was rounded up moves to the next double below it.
A second form beside a plain one for inference was rejected: a tie at the end of a range would fall outside the inferred keys. Over cells the
plain form stays, since bounds cannot pass through Dekker's subtractions, and a noised value has no exact tie.

**Test.** `tests/query/test_sql_number_types.py`.
