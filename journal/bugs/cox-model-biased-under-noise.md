# A Cox model was biased with times in years, and when nearly all patients had the event (partly open)

Found by an independent model tester of studies. Under 60% of the intervals covered in both cases.

**Cause, for years.** Times counted as whole unless a noised count disproved it, so one year became one tied step.
**Fix.** The compiler records an integral time. For another type, the count must prove that other times are fewer than half of the events.
A fractional lower bound is rounded down, since periods of whole times must start at one.

**Cause, for common events.** Noise hides the last few percent of the risk set, and each estimate there fell back to a prior that was wrong in the same
direction. The hazard kept the first round's falling shape, and was 5 to 30 times too low. The covariates' drift stayed at a third of its value, and
Efron's shares stayed at a half. The correction of the score is a product of those errors.
**Fix.** Each prior now follows from the model: a Weibull tail continues the visible hazard, and the coefficients predict the drift and the risk of
tied events. Both factors are smoothed twice. No variance constant changed.

| Coverage in 40 fits of 60,000 stays, with 12 hospitals | |
|---|--:|
| Smoothing twice alone | 53% |
| The predicted drift alone | 77% |
| That drift, with the unsmoothed excess of events (rejected: it was no better with the tail) | 91% |
| The Weibull tail alone, which lowered a cohort with 6 distinct days to 78% | 97% |
| All but the rejected one | 100% |

**Measured.** On 11 other cohorts, with another seed and 400 fits each, the least coverage of a term rose from 46 to 100% to 95 to 100%.
Fits without an estimate changed from 0 to 35% to 0 to 29%.

**Cost.** Intervals of cohorts with common events are up to 60% wider, and cover more than they need to. A bias of up to 0.8 of their standard error remains.

**Open.** On the test's cohort of 60,000, the coefficient of -0.690 is too small in magnitude by 0.06, which is half of its standard error. The bias is 0.025 for 240,000 patients, and 0.008 for 960,000.
It vanishes (0.001) if the sums by period are exact, and halves if only the expected events of earlier periods are. Noise hides the end of the risk set, where the estimate must rest on a prior.
These corrections were tried, with 200 fits each:

| Change | Bias | Deviation of the estimates | Standard error |
|---|--:|--:|--:|
| None | 0.063 | 0.075 | 0.114 |
| Smoothing 4 times in place of twice | 0.056 | 0.105 | 0.114 |
| Smoothing 16 times | 0.039 | 0.127 | 0.123 |
| Simulation-extrapolation, with the noise variance of the periods doubled | 0.055 | 0.097 | 0.114 |
| Four times the weight for the expected events of earlier periods | 0.038 | 0.038 | 0.077 |

The first three raise the error more than they lower the bias. The last lowers both, but leaves the bias at half a standard error. It also changes the release of every approved Cox model,
and takes epsilon from the other sums: on a cohort in which 14% have the event, which has no bias, the estimates deviate 11% more.

A rule of statistic version 5 would spare approved models, so the fourth was tried again on cohorts that had not chosen its constant. Each has 200 fits with 12 hospitals at epsilon 1.
The error is the root mean square distance of the exposure's coefficient from the pooled fit, and the coverage is the least of any term's.

| Cohort, by its share of events | Error at 1, 2 and 4 times the weight | Coverage at 1 and 4 times | Fits with an estimate at 1 and 4 times |
|---|--:|--:|--:|
| 100% of 60,000 | 0.052, 0.047, 0.047 | 92.5%, 97.9% | 187, 191 |
| 100% of 120,000, two terms | 0.052, 0.037, 0.033 | 94.9%, 99.5% | 198, 192 |
| 100% of 40,000, Gaussian | 0.0134, -, 0.0102 | 100%, 100% | 200, 200 |
| 69% of 100,000, two terms | 0.0090, -, 0.0079 | 98.5%, 99.0% | 197, 200 |
| 31% of 60,000 | 0.0087, 0.0096, 0.0110 | 100%, 100% | 199, 197 |
| 11% of 150,000, two terms | 0.0089, 0.0096, 0.0107 | 99.0%, 99.0% | 199, 195 |
| 10% of 50,000, two terms, Gaussian | 0.0043, -, 0.0046 | 100%, 100% | 200, 200 |
| 3% of 200,000 | 0.0094, -, 0.0113 | 100%, 100% | 200, 198 |
| 50,000 of `benchmarks.models`, in pooled standard errors (median) | 3.4, -, 3.7 | 99.5%, 99.6% (mean) | 73, 42 |

**It failed, and was not kept.** Where nearly all have the event, the error falls by 9 to 37%, and a bias of 0.2 to 0.6 standard errors remains. Where at most a third have it, as in most studies, the Laplace error
rises by 20 to 26%, and the benchmark's cohort loses 42% of its estimates, each after a full charge. Twice the weight costs those cohorts 8 to 10%, and also leaves the bias. The weights are part of the approved release, so they cannot follow the share of events.

**Test.** `test_cox_model_of_one_year_in_years` and `test_cox_model_in_which_every_patient_has_the_event` in `tests/inference/test_model_coverage.py`.
`test_cox_model_with_a_common_event_has_no_bias` is an expected failure.
