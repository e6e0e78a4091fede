# The date marker `00000000` made every number 0 NULL

**Found by.** An independent model tester of the import fixes.

**How it showed.** With `null_values = ["00000000"]`, 70 zeros of an integer column became NULL. No release had this
bug.

**Cause.** Keys had begun to match equal numbers, and were normalized without their leading zeros.

**Fix.** A key with a leading zero is a code or a date, and matches no number by value.

**Cost.** The key `"01"` does not match 1; list both.

**Tests.** `tests/data/test_import_markers.py`.
