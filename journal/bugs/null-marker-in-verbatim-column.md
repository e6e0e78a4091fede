# R's NA was stored as text in the verbatim columns of the shipped schemas

**Found by** an independent model tester of clients. In an OMOP export written by R, `COUNT(unit_source_value)` was 100 for 60, without a note.

**Cause.** A schema's `verbatim` was merged into the mapping's `verbatim_columns`, which is the operator's statement that `NA` is a text.

**Fix.** They are kept apart. In a column that only the schema makes verbatim, `NA` is refused if any CSV file of the table also has it in a column of
another type. Without that it stays a text, as before. The first fix read it as NULL, file by file. A reviewer showed that this erased sodium's quoted `"NA"`,
and made the count depend on the division into files.

**Tests.** `test_null_marker_of_r_*` in `tests/data/test_import_records.py`.
