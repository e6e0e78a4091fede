# Printing a paid result ended in a traceback

**Found by** independent model testers of the clients and of studies.

**Symptom.** A noised date raised `TypeError` in a table. An accented name raised `UnicodeEncodeError` in an ASCII
locale. With stderr closed, notes went into the data.

**Cause.** The choice of decimal places compared a `timedelta` with 0. stdout was strict, and `print` takes a file of
`None` for stdout.

**Fix.** Only numbers have decimal places. stdout uses `backslashreplace`, and a missing stderr becomes the null device.

**Test.** `tests/cli/test_paid_runs.py`: `test_noised_date_is_printed` and
`test_output_in_an_ascii_locale_and_without_stderr`.
