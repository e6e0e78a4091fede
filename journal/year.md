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
| Extrapolating the tail, or trusting the dry run's 2% | It is a model of the data and no bound. The dry run's 2% was 3.5% on other rows, and 28% with other parameters. |

So `noise_intervals` describes the bounded statistic, and `intervals` keeps the one side that is known. A researcher who needs both ends pays for a wide bound.
