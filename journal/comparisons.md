# Adjusted comparisons and heterogeneity

**Problem.** An adjusted effect needed a propensity fit, and then a second request with the fitted coefficients pasted into its SQL. That took two approvals, and its intervals ignored the noise in those coefficients.

**Decision.** `[comparison]` is a logistic model with the field `outcomes`. So it has the rounds, retries, reservation and audit rules of a fit, and no hub or hospital code knows of it.
It is not in `Statistic.analysis`: every rule on rounds tests `Statistic.model`, and a document with both fields could state two different comparisons.

## The release

A request has one release, so every round has the same sums: those of the logistic model, and a table by arm. The SQL reads the round's number, which the hospital checks.

| Option | Verdict |
|---|---|
| The table by arm is 0 before the last round | It wastes half of the cost of those rounds. Not built. |
| Weighted outcomes in every round, pooled | The earlier rounds have other weights, and outcomes would leave before the design is fixed. Not built. |
| The same sums carry the model in early rounds and the outcomes in the last | The last round's score is the best measure of the remaining imbalance, so it is needed there too. Not built. |
| **Weights of 1 and no outcomes before the last round** | The otherwise wasted sums give the group sizes and the unweighted balance. Chosen. |

The last round takes two thirds of the cost. The shares of the sums follow from a rough calculation, and were not tuned. Overlap weights are at most 1, whatever the coefficients.
Inverse probability weights have no such bound, so their noise would grow with the largest allowed weight.

## The estimate

The last round's weights come from coefficients with the noise of the cheap rounds. So that round also releases each mean's derivative by the coefficients, and the final Newton step moves the means.
The step's noise then enters the intervals. With an age coefficient off by 0.1, which leaves a standardized difference over 0.03, the corrected risk difference is within 0.0002 of the exact one.

**Wrong guess.** The comparison first required the propensity model to converge, as a regression must. With Laplace noise at epsilon 1, that withheld 16% of the estimates for 250,000 patients and 75% for 100,000,
after the whole charge. But the withheld differences were as well calibrated as the others: their errors had 0.75 to 1.13 of the stated deviation. The correction is a regression adjustment, so it needs only weights that are roughly right.
Now the last step may change the linear predictor by a root mean square of 0.5, and the intervals grow with its square. That allowance is a judgment, checked only on the benchmark's cohorts.

The sampling variance takes the weights as given (HC0), so that it equals statsmodels. That is conservative: differences covered 97.5 to 98.2% without noise.
A ratio adds its log-normal sampling margin and Fieller's noise margin in quadrature.

Two faults of the balance table showed in the first 100 trials:

| Fault | Change | Effect |
|---|---|---|
| The difference and the deviation of age share their noise, and were taken as independent | Their covariance is included | Coverage of the unweighted difference rose from 79% and 90% to 92% and 95%, in the first two cases |
| The weighted difference of age had a half width of 0.198, too wide to show balance | The score measures the same difference, so the two are combined by least squares | 0.086 |

An outcome that can exceed its bounds is refused, since no interval would allow for the clamping. Censored outcomes need a weighted life table, which is not built.

## Heterogeneity

`estimate_heterogeneity` reads any table by hospital, and takes each variance from the interval, so it includes noise. With the Paule-Mandel variance, the modified Knapp-Hartung interval is simply a t interval.
DerSimonian-Laird with a normal interval was not built, since it ignores the error of tau with few hospitals. An allowance for cut-offs is a bias that all hospitals can share, so it is added after pooling.

**Wrong guess.** The textbook interval covered at least 89% with 12 hospitals, but failed with 100, since two biases do not shrink with their number. A weight depends on its own estimate,
and a hospital whose ratio has no finite interval is omitted because of its estimate. The interval now grows by the mean skew of the hospitals' intervals, on that side, and by twice the omitted share times a typical
standard error. The first is about twice the first-order bias, and the second is a judgment. These are coverages for 100 hospitals with equal true values, in 150 trials with normal noise:

| Quantity | Events in a typical group; noise deviation | Omitted | Before | After |
|---|---|--:|--:|--:|
| Proportion | 5; 0.1 | 0% | 13% | 100% |
| Proportion | 100; 40 | 0% | 71% | 95% |
| Risk difference | 5; 0.1 | 0% | 90% | 96% |
| Risk ratio | 100; 40 | 38% | 36% | 100% |
| Risk ratio | 100; 25 | 18% | 63% | 100% |
| Risk ratio | 1,000; 20 | 0% | 93% | 94% |

The least of all 36 cases is now 93%. The interval of tau covered 0 in at least 93%, but for 90% with differences at 100 events and a deviation of 40.

## Hospitals that treat different shares

A hospital's table first took one Newton step from the pooled coefficients to its own. Its own intercept made that step long, so its interval widened or it was omitted, and heterogeneity was understated.
Another intercept only multiplies one arm's weighted density by a constant, which normalized means cancel. So the step now removes only the difference of the arms' weighted covariate means.
For 6 hospitals of 10,000 patients without noise:

| Treated share | Hospitals with an estimate, before and after | tau before | tau after | tau of statsmodels |
|---|--:|--:|--:|--:|
| 24 to 34% | 6, 6 | 0.284 | 0.293 | 0.292 |
| 20 to 40% | 4, 6 | 0.084 | 0.273 | 0.271 |
| 13 to 51% | 2, 6 | 0 | 0.271 | 0.266 |

If the effect correlates fully with the treated share, the random-effects mean covered 88.5% (difference) and 90.1% (ratio) in 1,200 trials, and now covers 94.2% and 95.9%. tau covers 92.6% and 94.4%.
The weights remain those of the pooled intercept, so a hospital's effect is that of the patients whom those weights emphasize. A hospital with very different slopes still has a wide interval or none.
