# One row of one patient could make a run miss its deadline

**Found by** an independent model tester of the fix of [data-dependent errors](data-dependent-errors.md). With
either of two statistics, a run was excluded as `deadline`, uncharged, exactly when one patient's only row was selected.

**Cause.** Both did work that the estimate for padding omits. After an error, DuckDB's `TRY` evaluates its whole argument
again, so 12 nested `coalesce(lpad('', 1, x), '')` took 2^12 evaluations for a row. And `\pL{400}` takes over half a
second to compile, which happens only for a block with a selected row.

**Fix.** An argument in which NULL can become a value on more than two levels is computed outside `TRY`, in a lambda.
That covers numeric errors in the DuckDB executor as well. A regular expression may have 20,000 bytes with its
repetitions expanded, where a Unicode class counts as 1,500. Compiling took about 1 to 3 µs for each such byte.

**Cost.** Earlier requests are exempt, and [padded instead](limits-stop-approved-requests.md). Time that the estimate omits is a class of bugs, and
nothing here proves that it has no other member.

**Tests.** `test_the_work_of_duckdb_does_not_double_with_each_step` in `tests/engine/test_repeated_subexpressions.py`,
and `test_a_pattern_that_is_slow_to_compile_is_refused` in `tests/engine/test_error_recovery.py`.
