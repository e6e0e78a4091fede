# `EXTRACT(DOW FROM ...)` was refused

**Found by** an independent model tester of analyses.

**Cause.** The parser's library rewrites three date parts to a node that the binder does not know.

**Fix.** The parser turns that rewrite off, as it does for functions.

**Test.** `test_extract_gives_the_day_of_the_week` in `tests/query/test_sql_known_differences.py`.
