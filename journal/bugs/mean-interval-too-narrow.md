# A mean's interval was too narrow with NULLs, and near a bound

Found by an independent model tester of studies. With a value for 15% of the patients, 58% of the intervals covered. For stays of 3 days
within bounds of 0 to 365, 86% did.

**Cause.** The sampling error used the column `total`, which includes patients without a value. The noise was derived from the result's
interval, which is clipped to the bounds. Nothing checked that `deviation` belonged to the mean.

**Fix.** `inference/means.py` reads the count and the noise from the components of the mean's own cell. `deviation` must be the root of a
variance of the same values. A variance that noise has clipped to 0 counts as one deviation of that noise.

**Test.** `test_mean_has_the_size_of_its_values`, `test_noise_of_a_mean_near_its_bound_is_covered` and
`test_deviation_must_belong_to_the_mean` in `tests/inference/test_estimator_inputs.py`.
