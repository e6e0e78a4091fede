# A self-join under ROW_NUMBER() lost its later rows

**Found by** an independent model tester of SQL. Grouping pairs by `rn = 1` gave 300 and 0 for 300 and 200.

**Cause.** The rewrite to a semi join needs later copies of a left row to be irrelevant. It checked that by replacing
every `rn = 1` with TRUE, also in keys and under negation.

**Fix.** Only a test in a condition, under `AND` and `OR`, counts as a selection. It can change a release, so it
applies from [version 3](../statistic-version-3.md). A reading of the other rewrites in `query/optimizer/` found no other
false precondition.

**Cost.** Such SQL enumerates pairs, and has that class's padding.

**Tests.** The template `numbered pairs` in `tests/query/test_sql_shapes.py`.
