# Bias that a result did not show

## Problem

Four defaults gave wrong answers with narrow intervals.

| Case | Cause |
|---|---|
| A median cost of 10,002 (10,000 to 10,017) instead of 191 | 501 equal bins over 0 to 10,000,000, and an interval without the bin |
| `count(*) FILTER (WHERE died)` of 19,010 instead of 35,635 | The bound chose 3 rows before the filter |
| A readmission rate of 14.6% instead of 17.1% | A bound of 3 stays, and nothing in the result about it |
| 5 patients in a self-join instead of 10 | Patients with over 4,096 stored rows were left out before any filter |

## Counts

A count of the dropped rows has no bounded sensitivity, so the counts are of patients. They are a last cell table without
keys, so the sampler, the ledger and the audit needed no change. With a tenth of epsilon 0.1 and 12 hospitals, one count
has a margin of 969 patients, and the other values have 11% more noise. Fifty patients with 5,000 rows each are within that margin,
so a count that is not detected is still shown, with its upper end.

Declared keys often serve as a filter, and a missing row is visible. So rows outside them are counted only if a total or a
rank reads the cells, where they change a number.

With the same bounds, the 41 examples took 16% more CPU time with the counts (63 to 72 ms in all, on 10 million rows, on a shared
machine). Counting only among the patients with enough stored rows left 10%, and counting those who lost a row to the bound 7%.
A clamping count reads its column a second time, and each sample is bounded separately.

## Examples

On 3 million synthetic rows, the share of rows that a bound cuts off, for the worst parameters:

| Example | Bound | Cut off | Bound | Cut off |
|---|--:|--:|--:|--:|
| `readmission_rate` | 3 | 24% | 50 | 0.02% |
| `length_of_stay_summary` | 3 | 30% | 80 | 0 |
| `two_by_two_hypertension` | 12 | 37% | 500 | 0.03% |

Unbiased totals of visits therefore need 10 to 160 times the noise. For `diabetes`, a bound of 50 gave a margin of 10,766 stays per
cell, so it now takes each patient's first stay.

## Earlier requests

An owner requires that the SQL compiles to the approved release, so the earlier rules stay, selected by the absence of
`Statistic.version`. The field is in the statistic, not the request, so that no cache keyed by statistic can confuse the two.

## Related decisions

- [Bins for skewed values](quantile-bins.md)
- [Which aggregates share a sample](shared-samples.md)
- [The rows that count against a join limit](join-limit.md)

## A detected cut-off opens the interval

For `max_rows_per_patient`, [finite bounds](row-limit-intervals.md) have replaced this rule. It still holds for the other limits.

A count of 10 rows, bounded to 1, had the interval 1 to 1 beside a notice that it was biased. A cut-off count gives the number of patients and not
what they lost, so no finite end is true. Now a count, or a sum of values that are not negative, keeps its lower end unless values were clamped
or rounded. Every other end becomes infinite, or the limit of the column's [implied range](implied-ranges.md).

The cost is that a mean with a detected cut-off shows no usable interval. `Result.noise_intervals` keeps the noise alone. The step follows the
combination and reads no new field of the release, so it also applies to stored results, and declines no approved request.
