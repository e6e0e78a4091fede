# Any exception that depended on the data was a free, exact bit

**Found by** an independent model tester of SQL, twice. A sort key of 3,600 chained operators raised
`RecursionError` only if a selected patient had two rows. Two group keys on one open text column, one of them
`IS NULL`, raised `ValueError` only with more than one distinct text. Either excluded the hospital without a charge.

**Cause.** The worker turned every exception of a lazy engine into a visible failure. Besides, the depth limit
covered one expression and not a chain of CTEs, and a table over a private dictionary could have one entry for all codes.

**Fix.** Both errors are gone: `check_plan_depth` refuses chains over 600, and such a table has an entry for each
code. For unknown ones, `engine/recovery.py` bisects to the patients whose rows raise, and has DuckDB compute those.

- Giving DuckDB the whole run was simpler, but then one patient would choose the executor of all others.
- DuckDB replaces the exception of the worker's timer with `RuntimeError` or `duckdb.Error` (484 of 600 interrupts),
  so no type tells it from an engine error. The worker passes a check instead.
- Recovery is not part of `execute_batch`, or it would hide errors from the differential tests.

**What remains.** A patient for whom both executors raise is left out. The hospital's log says so, and the `join`
cut-off count includes her, but a release without that count has no noised value that could tell the researcher.
Recovery also takes time that padding does not cover.

**Cost.** None without an error. The depth limit [spares earlier requests](bug-limits-stop-approved-requests.md).

**Tests.** `tests/engine/test_error_recovery.py`.
