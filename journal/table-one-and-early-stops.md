# Intervals in Table 1, and stopping a hopeless fit

## Table 1

**Problem.** For 3,178 patients at epsilon 0.2, a standardized difference of 0.03 passed 0.1 in 29 of 40 runs, and a deviation of 5.6 was shown as 0 in 7. Neither had an interval.

**Decision.** A variance is read from its released moments before it is clipped at 0. Its sampling variance depends on the fourth moment, which is not released, so the interval uses the bound that the
value's range gives. Assuming normal values was rejected, since stays and costs are far from it. The difference over the deviation combines both intervals as the ratios of other estimators do.
A variance under four deviations of its noise gives no estimate.

With `python -m benchmarks.coverage --cases table_one`, differences covered 94.6 to 98.0% in 2,000 trials where noise dominates, and 94.8 to 95.4% in 3,000 where sampling error does.
The first 400 trials had given 92.2% for one of the latter. Deviations covered 95.5 to 100%.

The interval of a difference is infinite if that of its deviation reaches 0. For geometric stays within bounds of 0 to 60, that was 57% of the intervals at epsilon 1 with 10,000 patients.
No finite interval is valid there, since the released values are compatible with a deviation near 0 and unequal means.
That holds for any method. Take n patients a group with a mean difference d and a deviation s. As s falls to 0, d / s grows without bound, while the distribution of the noised sums converges to that for s = 0.
So an interval that covers in 95% for every s exceeds any finite limit in about 95% of the runs at s = 0, and noise leaves a small s nearly indistinguishable from that.

## Early stops

**Problem.** A Cox model that needed 51,000 events ran on 3,178 patients, and paid for five rounds.

**Wrong guess.** The first plan stopped a fit whose events were under half of the minimum that `request check` states. But that minimum assumes a level that 5% have, and smaller cohorts often succeed.
These are the fits of 10 that gave an estimate, for one balanced term, 3 hospitals and events in 30% of the patients:

| Events, as a share of the stated minimum | 0.01 | 0.03 | 0.1 | 0.3 | 0.6 | Noise of the first round's count, as such a share |
|---|--:|--:|--:|--:|--:|--:|
| Logistic | 0 | 0 | 0 | 7 | 9 | 0.34 |
| Poisson | 0 | 6, mostly with an infinite interval | 7 | 9 | 10 | 0.07 |
| Cox | 0 | 0 | 4 | 6 | 7 | 0.07 |

The first round is too noisy to prove that a fit is hopeless, and its weights are fixed by the approved release.

**Decision.** A fit stops if the count is under a fifth of the minimum, and 2.5 deviations under the minimum. By the normal approximation, that stops 99.7% of the Cox and Poisson fits with almost no events,
and 65% of such logistic fits. It stops 0.6% of the logistic fits that have the minimum. It also stops most fits at a tenth of the minimum, of which about half would have given a wide interval.
`stop_early = false` is for those. It is a key of the request, and not an argument of the call, so that reading a fit again needs nothing but its runs.

## Table 1 in release 0.6

`deviation` and `standardized_difference` have their limits in columns that end in `_low` and `_high`. Judge balance by those limits. A notice names each characteristic
whose difference passes the customary 0.1 although its interval also has smaller values.

The interval of a deviation holds for any distribution within the `[bounds]`, so it is usually wider than needed. If noise hides a deviation, it and its standardized difference are `None`,
and the interval of that difference can be infinite. Narrow the bounds, or describe the characteristic by a proportion, such as the share over 65. A dry run shows which case applies.
