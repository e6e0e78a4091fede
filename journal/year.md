# The Year benchmark

## Problem

The design of pacing, reuse and refinement rested on a model that knew each run's cost in advance, and that chose bounds for each parameter draw.
`python -m benchmarks.year` measures what the product's own rules give. The targets are 70%, 60% and 55% useful runs at novel shares of 6%, 30% and 100%,
55% in every month at 30%, and 94% coverage.

## Method

A year is 1,825,000 calls of `execute_run` with a relative margin, by 2,000 researchers, on 40 hospitals with 1.2 billion rows. It has the consortium preset
and an import every 92 days. The 30% of each budget that is not paced stays unspent, and no catalog is used. `benchmarks/year/scoring.py` defines a useful run.

Fifteen years have about 500 million debits, and the state machine takes 100 µs for each. So the benchmark divides the work like this:

| Part | How |
|---|---|
| Reuse, charges and pacing | Every debit, by the pure functions that the state machine calls. All settle at once, and no fault occurs. |
| Limits and steps | Every call, by `RunPricing` and `RefinementPlan`. A limit is derived again once its balance has fallen by 3%. It ignores the researcher's daily total, which the hospital enforces. |
| Margins that a step sees | Cached results of the real sampler and aggregator: two for each question and half-octave of precision, from one pooled partial, and rescaled. |
| Coverage | A random sample of calls has real noise at every hospital and step. Each call has the same weight. |
| Usefulness | From the true noise variance and the exact values, with the bias against the shipped bounds |
| Exact values | 12 or 36 parameter draws of each of the 80 statistics, on 16 million rows and scaled. Novel runs share these values, but no draws. Questions with an empty total are left out. |
| Bounds, weights and targets | Fixed for each statistic, from four dry runs with other parameter draws on 4 million other rows. Bounds are the widest of `propose_bounds`. A total's target is 10%, or 8% with tightened bounds. |

The product proposes no weights, and no targets for means and ratios, so the benchmark derives those as a careful author would. `max_runs` and the library cap are not simulated.

## First results

All fifteen years ran, in 28 minutes on 8 shared cores, with exact values already cached. The useful shares miss their targets, and coverage meets its target.
`_MIN_HIDDEN_MARGIN` came after these runs, and affects only targets below 1%.

| Novel share | 6% | 30% | 100% |
|---|--:|--:|--:|
| Useful, mean of seeds 0 to 4 | **66.2%** | **53.4%** | **47.2%** |
| Target | 70% | 60% | 55% |
| Range of the seeds | 50 to 77% | 45 to 61% | 41 to 53% |
| Steps per call | 1.19 | 1.68 | 2.01 |
| Calls with real noise | 3,010 | 2,953 | 3,011 |
| `noise_intervals` cover the bounded value | 95.2% | 95.3% | 95.2% |
| `intervals` cover the value under the shipped bounds | 95.3% | 95.1% | 94.5% |
| `intervals` with an infinite end | 16.7% | 9.7% | 7.4% |
| Coverage of those `intervals` that no cut-off widened | 93.8% | 94.1% | 93.7% |
| Target met, but not useful | 3.4% | 6.1% | 7.3% |
| Charges for useless, unaffordable calls | 38% | 40% | 41% |

| Useful, % | Jan | Feb | Mar | Apr | May | Jun | Jul | Aug | Sep | Oct | Nov | Dec |
|---|--:|--:|--:|--:|--:|--:|--:|--:|--:|--:|--:|--:|
| 6% novel | 67.2 | 68.6 | 68.9 | 65.0 | 66.4 | 67.3 | 64.2 | 65.8 | 66.5 | 63.3 | 65.0 | 65.8 |
| 30% novel | 57.5 | 57.0 | 56.8 | 51.9 | 53.5 | 54.3 | 51.1 | 52.4 | 53.2 | 50.7 | 51.9 | 50.4 |
| 100% novel | 47.9 | 47.6 | 47.6 | 47.7 | 47.6 | 47.8 | 47.6 | 47.8 | 47.6 | 47.8 | 47.7 | 42.0 |

Each miss is about the share of calls that met their target and were not useful. The model knew each run's bias and true size. A client knows neither,
so it stops early where the bias is over 2% or noise raised its estimate. Three other losses remain:

- Calls that turn out to be unaffordable take two fifths of all charges.
- The largest hospital spends its 7, and the median one about 3.
- The share unlocks a week in advance, so the last six days of December get nothing new.

## Where the product lost against the model

At 100% novel on seeds 5 to 9, a client that knew each call's least cost would get 60.1%, and the plan got 48.4%. Calls that met their target and were not useful were 7.9% of all:
1.9 from bias, 1.4 just short, and 4.6 far short. Most of the last have a ratio or mean whose target is met, while the score also judges its components. Another 1.4% had a bias of
10% or more. Calls that were not useful took half of the charges. [Paying the least for a margin](accuracy-first.md) has the changes that followed.

## Results with an epsilon for each hospital

At 30% novel, five whole years give **57.0%** (50.6, 61.7, 47.3, 59.4 and 65.8), up from 53.4%. The target of 60% is still missed. The months fall from 59.7% to 55.0% in October,
and December has 56.2%. A call has 1.50 steps, and the median hospital spends 6.75 of its 7. In 2,965 calls with real noise, `intervals` cover 95.5%, and those that no cut-off widened 94.4%.
These years preceded the finite intervals below and the [cap on curves](implied-ranges.md).

The other ten years were not repeated, since each took 10 CPU-minutes on the loaded machine. `experiments/year_steps.py` simulates all 365 days with one call in 25. At 30% novel it is
1.3 points below the whole years. At 6% it is not comparable with them, probably because fewer calls share a draw.

| Sampled years | 6% novel | 100% novel |
|---|--:|--:|
| Seeds 0 to 4 | 63.3% | 52.7% |
| Seeds 0 to 2 | 59.1% | 49.0% |
| Seeds 0 to 2, without the five changes | 57.2% | not measured |

### Each step by itself

These are sampled years at 30% novel, on seeds 0 to 2. Each row lacks one feature, except that the shipped row bounds also lack clipping.

| Design | Useful | Gain of the step |
|---|--:|--:|
| Everything | 51.9% | |
| One epsilon for all hospitals | 50.3% | 1.6 |
| A target for the estimate alone | 51.3% | 0.6 |
| No checkpoint at half of the limit | 51.5% | 0.4 |
| A probe at 1/16 | 51.6% | 0.3 |
| A constant week's advance | 51.8% | 0.1; 1.3 in December |
| No pacing | 0.1% | 51.8 |
| No reuse between calls | 48.5% | 3.4 |
| No weights | 50.8% | 1.1 |
| No clipping | 50.9% | 1.0 |
| The shipped row bounds | 46.7% | 4.2 |

Gaussian noise gained 4.1 points over Laplace noise in the first 10 days under the earlier plan. Its sampled years did not finish.

### The replay

`--replay` submits each step of the first day, at its simulated epsilons, to small hospitals of three nodes, as 16 researchers. With 4 hospitals at 30% novel, all 5,000 calls ran, in
6,314 steps. All 11,630 charges and 12,652 zero debits equalled the simulation's, and so did every ledger's total. Nine zero debits were as precise as their runs asked for, but less so than
simulated. The likely cause is that a run which settled draws suffice for does not wait for the verdict on another. The replay first counted those as mismatches, and now lists them apart.
No step was refused or had unequal epsilons, so neither was compared. That needs over 12 hospitals, whose balances differ.

### What is left

Calls that turn out to be unaffordable still take 32% of the charges. The dry run proposes no weights. Bounds from four dry runs are too tight for some parameters.
The history checker compares a paced decline with the run's full price, so it would miss the wrong decline of a refinement whose increment fits.

## Why a detected cut-off still opens an interval

A proposed bound cuts off 2% of the rows, a large cohort detects that, and `intervals` then has an infinite end. No honest finite end is of use.

Suppose that an upper end is valid whenever no patient has more than M rows. Adding 1 / epsilon patients with M rows each changes the distribution
of any release by only a constant factor. So the end must often be about M / epsilon above the total, which is the noise of simply using the bound M.
The public M is 16,384 or more, against proposed bounds of 2 to 300.

| Attempt, on paper | Outcome |
|---|---|
| The cut-off count times the largest possible loss | 1% of patients at 16,384 rows each is 160 rows for every patient. |
| A noised sum of the rows between the proposed and the shipped bound | It has nearly the shipped bound's sensitivity, so it costs what the tighter bound saved. |
| A histogram of patients by octave of their row count | The margin of its top bin, times that bin's rows, is the same noise again. |
| Extrapolating the tail, or trusting the dry run's 2% | It is a model of the data and no bound. The dry run's 2% was 3.5% on other rows. |

So `noise_intervals` describes the bounded statistic, and `intervals` keeps the one side that is known. A researcher who needs both ends pays for a wide bound.

**An independent check of that argument.** It holds for counts and sums of rows, although it shows that a valid end is useless, and not that it is infinite. It was wrongly applied to two other
kinds of column, whose limits do not depend on M. A mean or quantile stays within its bounds. A patient is missing at most once from a cell's count of distinct patients, so the cut-off count
bounds the loss. Both now have finite ends where the column is the plain aggregate. Expressions over them, and variances, still open. The argument also applies when no cut-off is detected:
a few large patients can then be missing from a finite interval, and only the cut-off count says so.
