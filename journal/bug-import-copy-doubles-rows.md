# A backup beside visits.csv doubled every row

**Found by** an independent model tester of studies.

**Symptom.** A directory with `visits.csv` and `visits.csv.bak`, `visits.csv.gz` or `visits_old.csv` gave twice the
rows, without a note.

**Cause.** A second entry that started with the table's name made the directory count as one of parts. A directory of
parts had the same fault with a copy of one part.

**Fix.** An entry with exactly the table's name is the whole table, so another with its columns is refused. In any
directory, two names that differ only by a format's, a compression's or a copy's suffix are refused. Files that are
named one by one are always read. Equal contents are no test, since a copy may be compressed or older, and two parts may
be equal.

**Test.** `tests/data/test_import_sources.py`: `test_copy_beside_a_file_is_refused`.
