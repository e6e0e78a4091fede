# A backup beside visits.csv doubled every row

**Found by** an independent model tester of studies.

**Symptom.** A directory with `visits.csv` and `visits.csv.bak`, `visits.csv.gz` or `visits_old.csv` gave twice the
rows, without a note.

**Cause.** A second entry that started with the table's name made the directory count as one of parts. A directory of
parts had the same fault with a copy of one part.

**Fix.** An entry with exactly the table's name is the whole table, so another with its columns is refused. In any
directory, two names that differ only by a format's, a compression's or a copy's suffix are refused. That rule spares files that are
named one by one. At first equal contents were no test, since a copy may be compressed or older. A model tester of analyses then
doubled the rows with nine other names, such as `2024 - Kopie.csv`. So two files with equal bytes and more than one row are refused too.

**Test.** `tests/data/test_import_sources.py`: `test_copy_beside_a_file_is_refused` and `test_equal_file_under_any_name_is_refused`.
