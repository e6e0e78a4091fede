# A quoted fraction in arithmetic was rounded to an integer

**Found by** an independent model tester of studies. `hba1c + '0.5' > 7` added 1.

**Cause.** Any operand that was no number became an integer.

**Fix.** From version 3 it is refused, in operators and numeric functions. DuckDB itself accepts it only for some operand types.

**Tests.** `tests/query/test_sql_names_and_lists.py`.
