# The interval of a small group's mean was printed as 0 to 0

**Found by** an independent model tester of studies.

**Symptom.** A column of NULL means with the interval 0.04 to 0.15 showed `0 to 0`.

**Cause.** The number of decimal places was 0 unless a value was a float. The limit of 9 places did the same to tiny
values.

**Fix.** The ends count too, and the limit starts at the largest end's first digit.

**Test.** `tests/acceptance/test_result_precision.py`: `test_table_shows_the_width_of_an_interval`.
