# Keys with a step of 0.2 dropped whole bins

**Found by** an independent model tester of studies. `FLOOR(potassium / 0.2) * 0.2` with declared keys left 4 of 11
bins empty.

**Cause.** 17 * 0.2 is 3.4000000000000004 as a double, which is not the declared 3.4.

**Fix.** A key of doubles with declared values is rounded to 12 digits of the largest one before it is looked up. The
release is the same, so approved requests of version 2 get this too.

**Cost.** Three operations on doubles per row, or none if the key is a lookup table.

**Tests.** `test_declared_keys_match_a_double_with_a_rounding_error` in `tests/query/test_sql_shapes.py`.
