# `request check` understated a logistic model's cohort if the outcome was common

Found by an independent model tester of numbers. With the stated 930 events of an outcome that 95% have, 4 of 20 fits gave an estimate. Each spent its epsilon.

**Cause.** The size was stated in events, but the information is n p (1 - p), which is symmetric in the two outcomes.

**Fix.** It is stated in patients with the rarer outcome. At that minimum, 33, 33, 38, 28 and 30 of 40 fits give an estimate for risks of 5, 20, 50, 80 and 95%.
The tester's cohort with strong effects has an estimate in 90 and 96 of 100 fits at the recommended size, where it had under half. At the minimum it has one in under 10%.
The stated size assumes that 5% of the patients with the rarer outcome have each level, and the message says so.

**Test.** `test_stated_cohort_size_suffices_for_a_common_outcome` in `tests/inference/test_regression.py`.
