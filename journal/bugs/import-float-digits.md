# A CSV float that had lost digits became another code

**Found by.** Independent model testers of clients and of studies.

**How it showed.** `1.0811161000119108e+16` and `4.123457e+07` were imported as integers. In text and identifier
columns, `skip` dropped every row with such a code.

**Cause.** Only typed floats were checked for precision, and the check of texts marked a value as merely invalid.

**Fix.** A printed float stops the import if a double cannot hold the column's last digit, or if its exponent stands for
digits that a formatter cut. `round_decimals` no longer waives the check for integers.

**Cost and wrong guesses.** Refusing every exponent would refuse R's exact `1e+06`, so integers of one or two digits and
an exponent pass. An exact `1.25E+07` is refused in an integer column.

**Tests.** `tests/data/test_import_values.py`: `test_value_with_two_readings_is_refused`.
