# Open text with 1000.0, 100.0 and 2.5 was refused

**Found by** an independent model tester of the import fixes.

**Symptom.** Laboratory results in a text column were refused for the spellings `100.0` and `1000`. 0.2 accepted them.

**Cause.** Import removes the zero fraction of `1000.0` in every file, so that the division into files changes nothing.
The check for one code in two spellings then took its own output for the undotted form of `100.0`.

**Fix.** On such a collision the files are scanned for how the number was written. One that occurs only with a zero
fraction, in files with other fractions, is not a spelling of a code.

**Test.** `tests/data/test_import_markers.py`: `test_laboratory_results_in_open_text_are_accepted`,
`test_code_without_its_dot_in_another_file_is_refused`.
