# A Cox fit of a large cohort detected its limit only in the last round

An independent model tester of the clients fitted 14,439 patients with 1,817 events at epsilon 20. Of 90 fits, 5 gave no estimate, and 4 of those named "too many patients stay without an event".

**Cause.** That message was true: about 70 patients outlasted the limit of 1.2 expected events. The plan raises the limit only for a count above three deviations, and the early rounds' deviation is five times
the last round's 7. So the count could stay hidden until no round was left, although a higher limit would have added almost no noise.

**Fix.** Before a Cox fit's last round, one deviation suffices if that round's noise stays negligible at the higher limit. Both thresholds already existed, and no constant changed. Only the client's plan differs, and a stored round keeps its parameters.

| Cohort, with 200 simulated fits | Fits that named this cause, before | After | Mean standard error over the pooled fit's, before | After |
|---|--:|--:|--:|--:|
| The tester's | 3 | 0 | 1.20 | 1.04 |
| 1,295 events, epsilon 12 | 14 | 1 | 1.34 | 1.12 |
| 2,526 events, epsilon 15 | 2 | 1 | 1.24 | 1.18 |
| 606 events, epsilon 4 | 3 | 3 | 1.37 | 1.37 |

The rule was chosen on those and two more. On seven Weibull cohorts that it was not chosen on, with 100 fits each, such failures fell from 4 to 0, and coverage stayed within 0.1 points, at 95.3 to 97.3%.

**Rejected.** One deviation whatever the noise raised the error of the cohort at epsilon 4 from 0.70 to 0.92 standard errors.

**Cost.** The last round is not pooled with those of a lower limit. The error of a fit rose by at most 0.06 standard errors. A fit whose noise is not negligible can still end with this failure.

**Test.** `test_a_cox_fit_raises_a_limit_that_only_its_last_round_would_detect` in `tests/inference/test_regression.py`.
