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

**Third fix.** With one bit per hospital, 100 such patients at each of 40 hospitals passed unnoticed, as an independent model tester pointed out. The noised number costs the
same epsilon as the bit, so a partial now carries that, and the reader tests each number and their total. For a count at epsilon 0.1, that shows 14 patients at each of 40.
An independent model tester found that only exports showed that number to the data owner. The review now names it, and the debit has it. Requests of 0.1 and 0.2 no longer get it, since it was not approved, so there only the operator's log shows such patients.

**What remains.** Fewer such patients than the noise are not reported, and no release can do so. Take a dataset without one, and the same dataset with one added.
The first needs no notice and the second needs one, but the probabilities of any output may differ only by exp(epsilon). A notice that the second gets 95% of the time
at epsilon 0.1 would be on 86% of all results. An expected failure shows the gap. The operator's log has every case. No SQL is known on which both executors raise.
Recovery also takes time that padding does not cover.

**Cost.** One more noise sample and 8 bytes per partial, in value format 2. The depth limit [spares earlier requests](limits-stop-approved-requests.md).

**Tests.** `tests/engine/test_error_recovery.py` and `tests/privacy/test_omissions.py`.

An independent model reader checked the argument for what remains, and found it sound.
