# The compiler never ended on a quotient of nested maxima

An independent model tester of the SQL found it, with 40 CTEs of `greatest(x, y)` and `greatest(y, x)`.

**Cause.** The proof that a dividend is at most its divisor followed every path through the definitions, and their number doubled with each CTE.

**Fix.** The proof is cached by its two arguments.

**Test.** `test_a_quotient_of_many_nested_maxima_compiles` in `tests/query/test_sql_ambiguities.py`.
