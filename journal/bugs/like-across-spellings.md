# LIKE counted 0, without a warning, at a hospital with another spelling

**Found by** an independent model tester of clients. `code LIKE 'E11.%'` gave 1,000 for 2,000, since one schema stores `E119`.

**Cause.** The warnings examined only equalities, membership tests and keys.

**Fix.** A check warns if a column that the SQL reads has different patterns in two schemas, or lists of values of which neither contains the other. That covers
every function. The result still follows the SQL as written.

**Test.** `test_a_check_warns_if_hospitals_spell_a_column_differently` in `tests/cli/test_schema_differences.py`.
