# A model's level did not match a double, and the fit was charged without an estimate

An independent model tester of estimates declared `band = [6.4, 6.6, 7.0]` for `floor(max(hba1c) / 0.2) * 0.2`. A `GROUP BY` counted 2,000 patients in each. The fit had 4,000 of the 6,000, and failed with "noise hides the information on band[6.6]".

**Cause.** A round compared the column with each level exactly, and that band is 6.6000000000000005. Group keys, and the check for levels that never match, round to 12 digits.

**Fix.** `query/regression.py` rounds a column with decimal levels as a group key does. Whole levels of a double that need not be whole are declared as decimals. A request of 0.4 keeps the exact comparison, since it was approved with it.

**Test.** `test_a_level_matches_a_double_as_a_group_key_does` in `tests/inference/test_regression.py`.
