# An import ignored a second file that it could not read

**Found by** an independent model tester of procedures. Beside `visits.csv`, a file with the same columns is refused. If that file was truncated or had no read
permission, the import succeeded with 1,000 of 3,000 rows.

**Cause.** Every error in opening the second file counted as "it has other columns".

**Fix.** A file or directory that is damaged or cannot be opened stops the import. A file of another kind is still only noted.

**Test.** `test_unreadable_file_beside_a_single_table_is_not_ignored` in `tests/data/test_import_records.py`.
