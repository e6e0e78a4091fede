# Noise intervals

## Problem

Every noised value needs a 95% interval, including ratios, quantiles and a Kaplan-Meier product over a
window. It is computed on the critical path of each run. Times are CPU time on a shared machine.

## Counts and sums

The noise is a sum of n discrete Laplace samples. A normal approximation covers 93.8% for one owner and
94.8% for 12. Exact convolution costs time in proportion to the scale. Instead the quantile of the
continuous sum is solved once per n from its closed form (2.996 scales for 1 owner, 9.689 for 12), applied at
the scale of equal variance, and rounded with a continuity correction. Against the exact distribution, for 1
to 200 owners, coverage is 95.0 to 95.1% at scale 30 and never below 93.9% down to scale 0.05, where the
margin is 0 or 1. A plain count over 12 owners combines in 13 µs and imports no NumPy.

## Everything else

| Method | Result |
|---|---|
| Interval arithmetic | A ratio of two counts is covered 96.7 to 99.3% of the time, and each further input widens it |
| Delta method | An odds ratio with a small cell is covered 94.9% of the time, but all 5.05% of misses are on one side. It has no answer for quantiles or CASE |
| Replicates: add simulated noise to the totals and evaluate again | The same odds ratio: 95.8%, with 2.7% of misses on that side |

Replicates won because one mechanism serves every expression and keeps correlations, such as that between a
share and its total. For a ratio they give Fieller's interval. Each column is an array of the estimate and its
replicates, so the output plan runs once. The estimate alone decides filters, joins and order.

Coverage in 1,000 trials of 12 owners, over normal and skewed data of 300 to 1,000,000 rows, in 1 and 20 cells:

| Value | Coverage |
|---|---|
| Mean | 94.1 to 96.1% |
| Variance | 92.5 to 95.8% |
| Quantile, interpolated in wide bins | 92.0 to 99.5% |
| Quantile of whole values | 91.4 to 100% |

The replicates come from a fixed table, so that a result reads the same each time. The price is that one
cell's coverage is off by a fixed point or two (the 92.5% above), which averages out over cells. There are 999
replicates for small releases and as few as 79 for large ones.

| Release, 12 owners | Time |
|---|--:|
| 18 cells, count and mean | 0.23 ms |
| 5,184 counts | 13 ms, of which 5 ms is garbage collection |
| 5,000 cells, count and mean | 40 ms |

Large results missed the aim of a few milliseconds. The time is in Python objects: adding 12 lists takes
3 ms and building the dicts 3 ms. In-place arithmetic and vectorized decoding together took the last row from 44
to 40 ms.

## Quantiles

Clamping negative bins to zero is the obvious repair, and it is badly biased: on 1,000 skewed values with a
median of 6 and 101 bins, it gave 18. Counting the bins whose raw cumulative count is below the rank gave 6.
I expected the first crossing of the rank to be clearly worse than counting; on uniform data it was not (mean
error -0.3 bins for both at 3,000 rows, -0.4 against +1.3 at 1,000). Counting stays because it is one
vectorized comparison and symmetric.

## The examples

Over the 73 noised columns of the 41 examples, with 500 trials each, mean coverage was 94.8%. The lowest was
92.2%, for plain counts, whose margins are exact; one column's standard error is a point. The quartiles of
HbA1c were covered over 99% of the time.

## A fault that the examples did not find

Sums were converted from fixed point with an integer factor. That factor was 0 when the fixed point was finer
than the output type, as for a sum of doubles, and the result was silently 0. It turned up while reading how
the compiler chooses scales. A test now covers each direction of conversion on both paths.

## What an interval covers in release 0.6

The aggregator adds the partials and only then divides. Its intervals follow each partial's own epsilon. Expressions, windows, `HAVING`, `ORDER BY` and
`LIMIT` apply to noised values.

- A count or sum is the plain total of the partials. It is unbiased, and can be negative.
- A mean, variance or quantile stays within its bounds. When its group cannot be told from an empty one,
  it is NULL and its interval is the whole range.
- An interval contains the noise-free value at least about 95% of the time. For counts and sums it is computed from
  the noise distribution. For everything else it is simulated with a seed from the totals, so a result reads the same each time.
- Intervals tend to be wider than needed for quantiles, for extremes and spreads over cells, for aggregates of small groups'
  means and ratios, and where noise can change a comparison or an order. An end is infinite (`null` in JSON) if nothing bounds
  it, as for a divisor that may be near 0.
- A number that is cast to text keeps its interval. Other noised text has none, and the result says so. Ranks by a noised value have none. Rows that `HAVING` or `LIMIT` selected for being large tend to be
  overestimates, so their intervals widen with the number of rows that noise could have selected instead.
- If a cut-off is detected, each end that it can pass is infinite, or the limit of a proportion. A count keeps its lower end.

Otherwise intervals cover noise and the width of a quantile's bin. They do not cover sampling error. What K, clamping and
the join limit cut off is in the result's cut-off counts. `riverbend request dry-run` shows how much K and clamping cut off on synthetic
data.
