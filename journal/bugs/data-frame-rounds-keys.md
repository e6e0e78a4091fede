# A data frame merged 17-digit keys beside a NULL key

**Found by** an independent model tester of studies.

**Symptom.** `to_pandas()` gave one code twice for two SNOMED codes under `ROLLUP`.

**Cause.** pandas infers floats for integers beside `None`.

**Fix.** Such a column is `Int64` if a float would change a value. Other columns keep their type, since programs may
test them for NaN.

**Test.** `tests/acceptance/test_result_precision.py`: `test_data_frame_keeps_large_keys_beside_null`.
