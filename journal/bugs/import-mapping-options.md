# Mapping options were ignored or erased data

**Found by.** An independent model tester of clients.

**How it showed.** The marker `999` missed `999.0`, for a mean of 549.5 in place of 100. A table's `encoding = "utf-8"`
was ignored. A constant erased 500 measurements. Keys with `İ` or a final sigma never matched, and `g/L` took the rows
of `G/L`.

**Cause.** Keys were compared as text, lowered by Python on one side and by Arrow on the other. A default could not be
told from an absent key. No file was searched for a constant's column.

**Fix.** `replacements.py` matches the exact spelling, then one case folding, then the number. Absent keys are `None`. A
constant fills only the files that lack its column. `None` beside a declared `none` is refused in a nullable CSV column.

**Cost and wrong guesses.** Comparing stored values was rejected: with `round_decimals`, 999.04 would have become NULL.
A constant can no longer blank a column that a file has; a note says when the file's column is read.

**Tests.** `tests/data/test_import_values.py`.
