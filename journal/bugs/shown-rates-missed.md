# Rates and survival points whose denominator noise nearly hid missed their value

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

**Test.** `tests/inference/test_selected_divisors.py`.
