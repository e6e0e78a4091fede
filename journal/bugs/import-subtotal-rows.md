# A spreadsheet's subtotal rows were imported as patients

**Found by** an independent model tester of studies.

**Symptom.** Rows labelled `7 Total` doubled a sum, in a schema whose other required columns were all summed.

**Cause.** Only a label without a digit counted as a total.

**Fix.** A word for a total also counts before or after the group's value.

**Test.** `tests/data/test_import_sources.py`: `test_subtotal_row_is_no_patient`.
