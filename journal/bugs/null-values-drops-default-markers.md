# `null_values` turned NULL into a text

An independent model tester of the clients added `null_values = ["999"]` to a mapping. The file's `NULL` in `procedure_code` then became a text, without a note, and counted as a procedure.

**Cause.** The option replaces the default list. A column of another type refuses the word, but open text accepts any.

**Fix.** Open text refuses a default marker that a nonempty `null_values` omits, and names both remedies. `N/A` and `.` stay texts, since people also write them as answers. An empty list still means that no word is NULL.
Adding the list to the defaults instead would silently change the imports of existing mappings.

**Cost.** A mapping that relied on this to keep `NULL` or `NaN` as a text must list the column in `verbatim_columns`.

**Test.** `test_a_default_marker_that_null_values_omits_is_refused_in_open_text` in `tests/data/test_import_spellings.py`.
