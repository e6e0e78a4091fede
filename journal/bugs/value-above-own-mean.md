# A patient's only value was above her own mean

**Found by** an independent model tester of studies. `x > avg(x) OVER (PARTITION BY patient_id)` held for 42 of 100 patients with one row.

**Cause.** One patient's doubles are summed in fixed point, which rounds each term to 11 digits.

**Fix.** From version 3, the mean of equal values is that value, and their sum its multiple. It costs a minimum and a maximum. Unequal values keep the documented rounding.

**Test.** `test_an_aggregate_of_one_double_equals_it` in `tests/query/test_sql_known_differences.py`.
