# A patient's slope of eGFR was refused as too complex

**Found by** an independent model tester of analyses, as a regression of [the precise variance](types-and-functions.md).

**Cause.** Its two further windows make the inference of ranges start again: 666,671 steps for 128,843, against a limit of 300,000.

**Fix.** The limit is 1,600,000.

**Cost.** That request compiles in 2.0 s of CPU time, where 0.2's rules take 0.8 s. A refusal at the limit comes later in proportion.

**Test.** `test_a_slope_of_a_long_formula_is_accepted` in `tests/query/test_sql_known_differences.py`.
