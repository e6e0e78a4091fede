# Identifiers that two tables read differently split patients or emptied joins

**Found by.** Independent model testers of clients and of studies.

**How it showed.** With `verbatim` on one table's UUIDs, 1,000 patients became 2,000. Visit `0011` did not join `11`.

**Cause.** Only a mapping's per-table privacy unit was guarded, and only patients' spellings were compared. A number
padded to 20 digits also hashed into another block than its short spelling.

**Fix.** An identifier is verbatim in all tables or in none. Two spellings among one patient's other identifiers are
refused, in any columns, since SQL may compare any two. The hash ignores padding of any length.

**Cost and wrong guesses.** Unrelated columns with `001` and `1` for one patient now need `verbatim_columns`. Merging
spellings was rejected, since base-64 identifiers differ only in case.

**Tests.** `tests/data/test_import_values.py`: the tests of verbatim identifiers, visits and padded patients.
