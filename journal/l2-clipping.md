# Proposed row bounds and L2 clipping

## Problem

Noise is proportional to the row bound K, and the examples choose K so that nearly nothing is cut off. Under Gaussian noise, K is
reached only if all of a patient's rows are in one cell, which visits by week never are.

`request dry-run` searches for the least bounds that lose 2% of 200,000 synthetic rows. The search takes under 0.1 s for each example.

| Example | Its K | Proposed K | Proposed norm | Further gain in rho |
|---|--:|--:|--:|--:|
| `weekly_emergency_volume` | 100 | 12 | 3.1 | 15 times |
| `visits_by_year_and_type` | 1,000 | 95 | 26.5 | 13 times |
| `top_diagnosis_chapters` | 800 | 69 | 36 | 3.7 times |
| `length_of_stay_summary` | 80 | 14 | 11 | 1.6 times |

## Options

- **Keep whole rows while the norm allows.** This needs only a row mask. But of n rows in n cells it keeps C², where scaling keeps C √n, so it
  needs a larger C for the same bias. Not built.
- **Release fixed-point values.** Every reader of a partial would need the unit. Not built.
- **Scale in fixed point, and divide after the noise.** Chosen. The hospital rounds, which is post-processing, so the aggregator, exports and catalogs are unchanged.

At first, a clipped total was 256 times the plain one, less one pass over the clipped patients for each bit of their
reduction. All nine passes always ran, so that one patient could not switch them on.

## Cost

CPU milliseconds for a scan of 4 million rows, the best of 7, on a shared machine:

| Example | No clipping | Norms by a NumPy sort | Norms by `number_groups` |
|---|--:|--:|--:|
| `weekly_emergency_volume` | 0.5 | 4.8 | 2.2 |
| `visits_by_year_and_type` | 0.8 | 27.9 | 11.3 |
| `blood_pressure_by_age`, norm 30 | 1.3 | 9.2 | 8.5 |
| `cost_by_setting`, norm 8 | 1.0 | 5.1 | 6.2 |

A norm far below the usual patient's costs much more, since every pass then has many rows: `data_completeness` took 74 ms at a norm of 3.4,
against 0.4. Because clipping slows a scan, it is proposed only where its norm is at most 0.6 of the row bound.

A patient with 16,384 rows, all kept, added at most 0.23 ms to a clipped example. The padding's estimate for those plans is 1.1 to 2.3 ms.

## One weighted pass

The nine passes became one, whose values are multiplied by the reduction, without a new kernel. Bitmaps find the patients with more rows than the norm. The norm by sorted keys,
such as a year, is an upper bound that excludes more of them, and adjacent rows of one cell are counted together. These steps were not measured separately.

The table gives the time of a clipped scan relative to an unclipped one, on 32 million rows, in two comparisons with equal results.

| Example | Norm | Nine passes | One pass |
|---|--:|--:|--:|
| `length_of_stay_summary` | 11 | 2.4, 2.5 | 1.4, 1.5 |
| `blood_pressure_by_age` | 30 | 3.8, 3.6 | 1.7, 1.7 |
| `top_diagnosis_chapters` | 36 | 2.4, 2.2 | 1.8, 1.7 |
| `weekly_emergency_volume` | 3.1 | 3.7, 4.1 | 2.0, 1.9 |
| `cost_by_setting` | 8 | 4.3, 4.4 | 2.1, 2.2 |
| `visits_by_year_and_type` | 26.5 | 12.9, 12.3 | 4.2, 4.5 |
| `data_completeness` | 3.4 | 107, 101 | 20, 21 |

The last has four samples and a norm below most patients' rows. Unclipped, its counts are population counts; clipped, rows are added one at a time.

## Checks

The kernels equalled DuckDB on the clipped statistics among 2,000 generated ones, and a direct computation on one. With two adversarial patients, no
example passed its L2 sensitivity, and a count and a sum reached 98% of its square.

## What remains

At a bias of 2%, a large cohort's cut-off count is detected, and the result opens its intervals. The count is of patients, so it cannot bound the rows that they lost.
