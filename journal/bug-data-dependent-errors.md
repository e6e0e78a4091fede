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

**Second fix.** A patient for whom both executors raise is left out, and a release without a `join` count did not tell the researcher.
A further cut-off count was thought to cost a tenth of epsilon, and to change approved releases. But she adds to no aggregate, so the number of such
patients can be noised with one component's epsilon for free, under both accountants. A partial carries one bit: whether that noised number is
beyond what noise gives once in 10^8. Every form of the result then names the hospital and says "biased". Failing the run instead would be uncharged,
and so could be repeated.

**What remains.** Fewer than about 18 noise scales of such patients at one hospital raise no flag: 184 for a count at epsilon 0.1. Up to a few noise scales that is unavoidable, since
datasets with and without one of them must give any output with probabilities within exp(epsilon) of each other. The rest is not, as an independent model tester pointed out:
the noised number costs the same epsilon as the bit, and summed over 40 hospitals it would show about 10 patients each. It would lengthen every partial, also
of approved requests, and was not built. An expected failure shows the gap. No SQL is known on which both executors raise.
Recovery also takes time that padding does not cover.

**Cost.** One more noise sample per partial. The depth limit [spares earlier requests](bug-limits-stop-approved-requests.md).

**Tests.** `tests/engine/test_error_recovery.py` and `tests/privacy/test_omissions.py`.
