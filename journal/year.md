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

## Results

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

### Each step by itself

These runs are only the first 10 days at 30% novel, on seeds 0 to 4, with `--design`. The week's advance makes them better than a year.
[Paying the least for a margin](accuracy-first.md) has the changes to the plan that this benchmark led to.

| Design | Useful | Gain of the step |
|---|--:|--:|
| Everything | 58.2% | |
| No pacing | 11.5% | 46.7 |
| No reuse between calls | 48.1% | 10.1 |
| No weights | 57.3% | 0.9 |
| No clipping | 57.1% | 1.1 |
| No clipping, and the shipped row bounds | 53.1% | 4.0 |
| No clipping, and Laplace noise, which cannot be refined | 53.0% | 4.1 |

### The replay

`--replay` submits each step of the first day, at its simulated epsilon, to small hospitals of three nodes, as 16 researchers. With 6 hospitals at 30% novel,
it was stopped for lack of CPU time after 2,458 of 5,000 calls. Their 3,343 steps had 10,171 charges and 8,471 zero debits. Every charge, and every partial's
epsilon, equalled the simulation's exactly. None of those steps was refused, so refusals were not compared.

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
