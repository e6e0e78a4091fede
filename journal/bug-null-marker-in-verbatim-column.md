# R's NA was stored as text in the verbatim columns of the shipped schemas

**Found by** an independent model tester of clients. In an OMOP export written by R, `COUNT(unit_source_value)` was 100 for 60, without a note.

**Cause.** A schema's `verbatim` was merged into the mapping's `verbatim_columns`, which is the operator's statement that `NA` is a text.

**Fix.** They are kept apart. In a column that only the schema makes verbatim, `NA` is NULL if the CSV file also has it in a column of another type. Beside a
code such as `K` it is refused. In a file without that proof it stays a text, as before.

**Tests.** `test_null_marker_of_r_*` in `tests/data/test_import_records.py`.
