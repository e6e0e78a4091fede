# A mistyped date literal was NULL, so a charged run counted 0

**Found by** an independent model tester of studies. `admit_date >= DATE '6/1/2020'` selected no row.

**Cause.** Only a literal of exactly 10 characters was checked.

**Fix.** From version 3, a cast or `strptime` is refused if it makes a date NULL from any public text: a literal, a parameter or a constant table. `TRY_CAST` still gives NULL, as does a failed cast to a number.

**Tests.** `tests/query/test_sql_names_and_lists.py`.
