# A skipped text decided the decimal separator

**Found by** an independent model tester of studies.

**Symptom.** With `--on-invalid skip`, one value `clotted tubes 1,2` made `250,000` the number 250.

**Cause.** Any text with a separator before a digit counted as proof.

**Fix.** Only a text with the form of a number counts. Dates already had that rule.

**Test.** `tests/data/test_import_sources.py`: `test_invalid_text_proves_no_separator`.
