# A NULL option of a regular expression failed a run exactly when a row matched

**Found by** an independent model tester of SQL. With `regexp_replace(x, '0', '', CASE WHEN $all THEN 'g' END)`,
a hospital was excluded, uncharged, if and only if a row passed the other filters. 24 runs read one patient's
cost to the cent.

**Cause.** DuckDB refuses NULL options when it binds the call, where `TRY` does not apply, and the kernels call
DuckDB only for blocks with a selected row. The pattern check tried only values other than NULL, and an argument
that was always NULL left it nothing to try.

**Fix.** The plan defines a call with a NULL argument as NULL, and the renderer now says so itself instead of
passing the call on. That serves both executors, and the pattern check covers every other combination. Refusing
such SQL would have stopped requests that are already approved. Errors that remain are
[recovered](data-dependent-errors.md).

**Cost.** One evaluation in DuckDB for each computed argument of a regular expression that reads no column.

**Test.** `test_a_null_argument_of_a_regular_expression_gives_null` in `tests/engine/test_error_recovery.py`.
