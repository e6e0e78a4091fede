# Quotients keep to the ranges that their SQL implies

**Problem.** The Kaplan-Meier example rose in 18 of 20 runs. For a small cohort, a number at risk within its noise of 0 made one factor arbitrary,
and the chart's axis reached 3e26.

**Decision.** `query/analysis/output_ranges.py` derives a range for each expression, and proves that one total is at most another: a filtered count
and the full count, or a term and a window sum that has it. The aggregator uses that in three ways.

- A result column that derives from a noised quotient is clipped, with its interval. So is a quotient that becomes text.
- The enclosures of the terms of a sum or product are clipped, so one uncertain factor is from 0 to 1.
- A running sum or product with such terms is replaced by its isotonic regression, and then clipped. A value's weight is 1 over the mean noise
  variance of its terms.

The tests run four spellings of a curve on three cohorts, and check the order, the range and the coverage of the intervals.

**Choice of the estimator.** The first version took a running minimum, and rejected isotonic regression unmeasured, because the noisy end would move the start.
That was wrong: weights prevent it, and the minimum keeps every downward error. The table has the bias and, in parentheses, the root mean squared error, in
thousandths. It is from 1,500 simulated life tables of 3,000 patients in 250 bins, with 4% of exits as deaths and Laplace noise of scale 4.

| Estimator | Bin 0 (0.995) | Bin 62 (0.984) | Bin 125 (0.968) | Bin 187 (0.941) |
|---|---|---|---|---|
| Unrestricted, which rises | 0.0 (1.9) | -0.3 (19.0) | -0.1 (33.1) | -3.6 (54.6) |
| Clip each value, which rises | 0.0 (1.9) | -2.3 (16.0) | -3.2 (28.3) | -7.4 (48.4) |
| Clip each factor | 0.0 (1.9) | -47.3 (48.8) | -108.6 (110.4) | -200.8 (203.1) |
| Running minimum | 0.0 (1.9) | -9.2 (16.5) | -14.6 (28.4) | -26.4 (49.2) |
| Isotonic, equal weights | +2.3 (3.5) | +0.4 (15.0) | +0.1 (26.8) | -2.1 (45.5) |
| Isotonic, 1 / variance of the value | +1.2 (2.6) | -2.2 (14.6) | -4.1 (26.0) | -9.6 (44.5) |
| Isotonic, 1 / mean variance of its terms (chosen) | +2.1 (3.3) | -0.8 (14.9) | -2.7 (26.4) | -8.4 (45.0) |

Equal weights have the least bias here, but one arbitrary factor in the tail would lift the whole curve to 1. The variance of the value weights the first points
too heavily, since the errors are cumulative: a flat stretch at 0.94 averaged 0.0026 too low, and failed the test's limit of 0.002.

**Negative bins.** The estimator was only half of the cause. `(MAX(day) - MIN(day)) // 30` had the keys -194 to 194, so the noise of 194 empty bins preceded the
first point. Domain inference now knows that this difference is not negative. These are means of 60 runs on a local cluster, at epsilon 0.5 with 3,000 patients.

| True value | Running minimum | Isotonic | Isotonic, keys from 0 |
|---|---|---|---|
| Month 0: 0.995 | 0.979 | 0.988 | 0.996 |
| Month 14: 0.986 | | 0.982 | 0.985 |
| Week 0: 0.995 | 0.959 | 0.981 | 0.998 |
| Week 62: 0.987 | | 0.978 | 0.987 |

Other spellings, such as a last visit minus a joined entry date, still need declared keys. Taking the leading bins as empty when noise explains their total was not
built, because it would also drop real early deaths of up to three standard deviations.

**The remaining bias.** No useful estimate of at most 1 is unbiased. To average 1 on data without deaths, it must be 1 for almost all noised totals. The noise gives the
same totals a positive probability on any other data, so it would always be 1. Without deaths, bin 125 above averages 0.988, which is 0.35 standard deviations low;
clipping each value gives 0.987. The argument does not fix where the bias falls. The first point's +0.002 is the price of the smaller bias and error at the later points.

**Unproven ranges.** A number at risk can be a total minus the earlier exits, with a window, `LAG`, a subquery, a separate count or a constant. A proof for each
spelling would miss the last two, and a refusal would reject ordinary SQL. So the compiler derives the ranges again, assuming that noised divisors and factors of at most 1 are not
negative, and stores them as `assumed_term_ranges`. The aggregator keeps the unrestricted values of a partition if the restriction moves one by more than the width of its
enclosure. Intervals never use the assumption, so they hold on any data, and can pass 0 or 1.

**Options that were rejected by argument, and not measured.**

| Option | Why not |
|---|---|
| A running minimum of the upper ends | The least of 20 ends of 95% covers less than 95%. |
| Clip counts at 0 | Sums of small cells would be biased upward. |

**Approved requests.** A running product changes its answer, so such a request of version 3 needs a revision. A plain proportion only keeps
noise that is out of range, so `has_same_release` accepts an approved release without `column_ranges`.

An independent model reader checked the argument that a survival estimate of at most 1 cannot be unbiased, and found it sound.
