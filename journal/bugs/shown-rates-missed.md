# Rates and survival points whose denominator noise nearly hid missed their value (partly open)

Found by an independent model tester of numbers. Of 400 runs on 4,000 patients, 28 showed a standardized rate, and 10 of those intervals contained the pooled rate.

**Cause.** An estimate is shown only if its divisor passes a threshold. A small divisor passes only if noise has inflated it, and the interval treated it as unbiased.

**Fix.** The divisor's lower limit is conditional on passing, by the rule and the floor of [a fit near its noise](fit-near-its-noise.md), now
`bound_selected_divisor` in `inference/intervals.py`. It raises the upper limit of proportions, odds, rates and standardized rates, and so widens their ratios and
differences. It lowers the lower limit of survival. The same estimates are shown as before, and no constant was fitted.

| Intervals that cover, of those with an estimate | Before | After |
|---|--:|--:|
| Standardized rate, real processes | 10 of 28 | 28 of 29 |
| Standardized rate, in process | 90 of 147 | 143 of 147 |
| Rate | 32 of 55 | 54 of 55 |
| Survival | 43 of 70 | 67 of 70 |

**Cost.** A rate whose person-time is under 3.2 deviations of its noise has an infinite upper limit. The estimate itself keeps its bias.
The rule assumes normal noise, and allows for no divisor that passes in under 1% of the runs.

**Open.** A shown estimate is too low if its divisor is under 3 deviations of its noise. Two estimates of the divisor that are conditional on passing were tried, each with a floor of half a deviation.
The table has the mean of the shown rates as a multiple of the true one, and in parentheses their root mean square error, in 400,000 draws of 12 hospitals' Laplace noise on the divisor.

| True divisor, in deviations | Shown | Now | Median-unbiased divisor | Maximum likelihood |
|--:|--:|--:|--:|--:|
| 1 | 16% | 0.41 (0.59) | 1.20 (0.77) | 1.35 (0.81) |
| 2 | 52% | 0.76 (0.29) | 1.81 (1.64) | 2.08 (1.84) |
| 3 | 86% | 0.97 (0.23) | 1.69 (1.77) | 1.92 (2.06) |
| 5 | 100% | 1.04 (0.24) | 1.09 (0.59) | 1.11 (0.70) |

Both were rejected, since they raise the error in every row, and bias the cohorts that have no bias now. A threshold of 4 deviations only moves the band: a divisor of 3 is then shown in 15% of the runs, with 0.67.

No estimate of a rate is unbiased for all sizes. As the true divisor goes to 0 with a fixed number of events, the true rate grows without limit. The distribution of the release changes by at most a bounded factor
meanwhile, since the noise is Laplace. So the mean of any shown estimate stays bounded, or is infinite for every size.

**Open: small groups.** An independent model tester of estimates ran 3,000 cohorts of 60 patients at epsilon 5. The survival points that under 5% of them showed covered 65 to 86%, with a mean of 0.24 for 0.10.
About 3 patients are at risk there, and the threshold is about 7. So a point is shown if many happened to survive, and the rule above allows only for noise that passes the threshold.
A threshold of 6 deviations was tried on 1,500 such cohorts in one process. It only moved the band: the points 7 to 9 then covered 147 of 167, 29 of 36 and 11 of 15, against 706 of 744, 370 of 395 and 252 of 273 before.
A limit that is conditional on the sampled number at risk was not built.

**Tests.** `tests/inference/test_selected_divisors.py`, which has expected failures for the bias and for small groups.
