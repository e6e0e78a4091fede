# A fit near its noise converged with less than half of the slope (partly open)

Found by an independent model tester of studies. Of 1,600 linear fits, 124 gave an estimate. They averaged 6.2 for 15, and 32 covered it.

**Cause.** A weak cohort passes the test of its information only if noise has inflated that information, which shrinks both the slope and its interval.

**Fix.** The interval reaches the far limit of Fieller's, with the information's lower confidence limit conditional on passing the test
(`inference/variances.py`). Requiring 6 deviations was rejected, since it would refuse sound fits and only move the selection.
A rare level has the same fault on the scale of its events. `inference/levels.py` widens its interval, or opens one end.

**Wrong guess.** The conditional limit is unbounded near the threshold, so it needs a floor. At one deviation, five cohorts covered 83 to 93%,
against 0 to 68% before. At half a deviation they covered 93 to 96%. Six fresh cohorts with 1,000 fits each then covered 93 to 96%.

**Cost.** The same fits give an estimate as before, but near the threshold their intervals are up to about 7 times wider.

**Open.** The intervals cover, but the estimate of a fit that barely passes is still shrunk. A correction was tried: the slope was rescaled by the median-unbiased estimate of the
information, conditional on passing the test. The table has 1,000 fits of each size of the test's cohort, whose slope is 14.9.

| Patients | Fits with an estimate | Mean now | Root mean square error | Corrected mean | Its error |
|--:|--:|--:|--:|--:|--:|
| 20,000 | 121 | 7.2 | 8.0 | 27.5 | 23.7 |
| 40,000 | 692 | 13.4 | 3.4 | 30.7 | 36.0 |
| 60,000 | 987 | 15.3 | 3.3 | 17.7 | 16.6 |
| 100,000 | 1,000 | 15.1 | 2.1 | 15.1 | 2.1 |

It was rejected, since it triples the error where it should help, and ruins the sizes that have no bias. The cause is that the information of the fits that pass averages 3.3 deviations of its
noise in the first cohort, and 3.8 in the second. A release near that threshold is about equally typical of both, though one needs twice the slope and the other almost no correction.
A higher threshold moves the same band to larger cohorts.

## Correlated terms

An independent model tester of estimates fitted `event ~ age + marker` with a correlation of 0.8, for 5,000 patients at epsilon 1. Age has no effect, but its interval covered the pooled fit in 72 to 82% of the fits with an estimate.

**Cause.** Noise shrinks the marker's coefficient, and age takes up the rest. Only the marker's interval was widened, by a median factor of 6.4 against 1.4.

**Fix.** Each term's factor now passes its excess over 1 on to the others, in proportion to their correlation. The table has the coverage in 900 fits of each of two datasets, of which about 150 gave an estimate.

| Rule | Intercept | Age | Width for age |
|---|--:|--:|--:|
| Own factor only | 69% and 65% | 75% and 70% | 0.075 |
| The largest share, which was chosen | 90% and 87% | 92% and 89% | 0.128 |
| The own factor plus the largest other share | 90% and 87% | 92% and 89% | 0.163 |
| The largest factor for all terms, in 700 fits of the first | 94% | 95% | 0.186 |

**Cost.** Beside a term near its noise, an uncorrelated one's interval grew from 0.016 to 0.023, since the noised correlation is not 0. Of 400 such fits, 212 gave an estimate in place of 179, and each term covered at least 93%.
At epsilon 6 the intervals grew by about 1%. The last rule was rejected, since one rare level would widen every other term several times.

**A larger share.** The intercept still covered as little as 92%. The share is now four times the squared correlation, between the correlation and 1. Five rules were compared on four datasets, and these then on new ones, with 839 and 903 estimates of 4,000 fits.

| Share | Intercept | Age | Marker | Width for age |
|---|--:|--:|--:|--:|
| The correlation | 91.9% and 94.5% | 93.8% and 95.0% | 95.0% and 95.9% | 0.144 and 0.131 |
| Twice the correlation | 95.0% and 96.0% | 96.4% and 97.1% | 95.0% and 95.9% | 0.224 and 0.185 |
| Four times its square, which was chosen, on the first | 94.3% | 96.1% | 95.0% | 0.222 |

The square leaves correlations up to 0.25 as they were. At 0.5, intervals grew by up to a third, although they had covered. `test_terms_that_correlate_with_one_near_its_noise` tests the coverage.

**Test.** `test_linear_model_whose_information_is_near_its_noise` in `tests/inference/test_model_coverage.py`, and
`test_level_with_hidden_events_has_an_infinite_limit` in `tests/inference/test_regression.py`.
`test_linear_model_near_its_noise_has_no_bias` is an expected failure.
