# An encrypted ZIP file ended an import with a traceback

**Found by.** An independent model tester of studies.

**How it showed.** `RuntimeError`, and exit code 1.

**Cause.** `zipfile` raises that type for a missing password, and it is not among the read errors.

**Fix.** The entry's encryption flag is checked first, and the refusal says to extract the file.

**Cost and wrong guesses.** Catching `RuntimeError` would have hidden other faults.

**Tests.** `tests/data/test_import_records.py`: `test_encrypted_zip_is_refused`.
