# Quotients keep to the ranges that their SQL implies

**Problem.** The Kaplan-Meier example rose in 18 of 20 runs. For a small cohort, a number at risk within its noise of 0 made one factor arbitrary,
and the chart's axis reached 3e26.

**Decision.** `query/analysis/output_ranges.py` derives a range for each expression, and proves that one total is at most another: a filtered count
and the full count, or a term and a window sum that has it. The aggregator uses that in three ways.

- A result column that derives from a noised quotient is clipped, with its interval.
- The enclosures of the terms of a sum or product are clipped, so one uncertain factor is from 0 to 1.
- A running sum or product with such terms takes the extreme of its values so far.

The tests run four spellings of a curve on three cohorts, and check the order, the range and the coverage of the intervals.

**Options that were rejected by argument, and not measured.**

| Option | Why not |
|---|---|
| Clip each factor to 1 | Without deaths, half of the noise is dropped at each step. The bias grows with the number of steps, and that of a running minimum with its root. |
| Isotonic regression | It pools later values into earlier ones, and the last values are the noisiest. |
| A running minimum of the upper ends | The least of 20 ends of 95% covers less than 95%. |
| Clip counts at 0 | Sums of small cells would be biased upward. |

**Limits.** A number at risk that is written as a total minus the earlier exits is not proven to hold the deaths, so that curve is not restricted.

**Approved requests.** A running product changes its answer, so such a request of version 3 needs a revision. A plain proportion only keeps
noise that is out of range, so `has_same_release` accepts an approved release without `column_ranges`.
