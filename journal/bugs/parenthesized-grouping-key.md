# A key in parentheses became NULL in a grouping set that has it

**Found by** an independent model tester of studies, with `GROUPING SETS ((sex, (age >= 65)), ((age >= 65)))`.

**Cause.** The expansion compares keys by their syntax, and removed the parentheses only from a key that stood alone.

**Fix.** From version 3 it removes them from every key, selected item and argument of `GROUPING()`.

**Tests.** `tests/query/test_sql_names_and_lists.py`.
