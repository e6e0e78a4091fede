# Why Burst lost on the validation statistics

## Problem

On `benchmarks/validation`, which nobody had profiled, a full Burst had a p99 of 16.5, 14.5 and 14.4 s against 0.2's 14.2, 9.8 and 9.9. Workers used 365 to 419 CPU s
against 275 to 372, and the hospitals' replicas 61 to 71 against 27 to 41.

We timed each statistic in both releases on one hospital of 56 million rows, alone and in batches of four, and weighted it by the runs of traffic seed 577.
All figures are CPU time on a Xeon at 2.1 GHz with AVX-512, whose other cores were saturated. Equal runs differ by about 5%.

| CPU s of a burst's 500 runs at one hospital | 0.2 | 9a85d351 |
|---|--:|--:|
| `ambulatory_to_acute_pairs`, with 6 runs | 2.0 | 5.8 |
| The other 39 statistics | 22.0 | 18.2 |

[Again](costly-statistics.md) one statistic made the gap, and six runs are enough to set a p99 of 500. To shorten its padding, a join lists only the pairs that the bound keeps.
That code ranked every left row in NumPy, and took three to four times as long as listing all pairs. It had been measured on one selective statistic.
So we wrote 34 further statistics over most rows, with common constructs, and compared those too. Only their joins of this kind were over twice as slow as in 0.2.

A smaller Burst (4 hospitals of 56 million rows that divide their segments, 280 runs, 6 cores) showed a second cause. Jobs waited ten times their CPU time for a core,
but a hedge started after about 4 s. So the longest jobs were repeated, and every hedge lost. That took 9% of the workers' time, and 18% in 0.2.

## Each change's gain

| Change | Measured on | Before, ms | After |
|---|---|--:|--:|
| Kept pairs are found by kernels, among the left rows that have a pair | `ambulatory_to_acute_pairs`; 0.2 takes 334 to 379 | 1,020 | 402 |
| | Any visit after an admission; 0.2 takes 109 | 491 | 150 |
| The last row of a range in the stored order needs no sort | `stay_by_preadmission_hba1c` | 255 | 96 |
| | The latest blood pressure before each emergency | 384 | 133 |
| A condition that all aggregates of a join have filters its right input | The mean HbA1c before each admission | 175 | 112 |
| Ranges move to the filtered rows by ranks of bits | `outcome_by_prior_emergencies` | 129 | 109 |
| Extremes of ranges drop each range once it is answered | The highest pressure in the year before each admission | 405 | 373 |
| Extremes of up to 13 trailing rows use shifts | The lowest of three readings | 901 | 128 |
| A running count, sum or maximum counts as sorted | A group by episode number | 646 | 397 |
| A filter reads the key of a `RANGE` frame from the frame's copy | `outcome_by_prior_emergencies` | 118 | 108 |
| Several samples read a cell's planes once | `recheck_after_high_reading` | 98 | 84 |
| A sum or product of means is NULL where a mean is, without a program | `pressure_gap_between_settings` | 224 | 185 |
| A mean of decimals does not divide and multiply its sum by the scale | Not measured alone | | |

| Change | In the smaller Burst | Before, CPU s | After |
|---|---|--:|--:|
| On contended cores, a hedge allows for the waits of recent jobs | Repeated jobs | 4.9 | 0.25, 0.39 |
| The scheduler lists workers and counts started batches once per round | The leaders' `advance` | 1.86 | 1.48 |

The first has a price. In a model whose jobs of 0.3 s take 14 times as long, a run on a stuck worker took 21 s in place of 18. Without contention nothing changes.

## Together

Weighted by the traffic, scans take 0.76 of 0.2's time alone and 0.81 in batches of four, against 0.97 and 1.05 before. These statistics have now been profiled, and are no longer unseen.
Three versions then alternated in the smaller Burst. In the last round the two later ones had far less than their 6 cores.

| | 0.2 | 9a85d351 | 33ff4863 |
|---|---|---|---|
| p99, s | 15.3, 12.2, 14.4 | 14.4, 13.1, 22.6 | 13.9, 10.8, 19.9 |
| Workers, CPU s | 63, 59, 60 | 64, 63, 71 | 54, 49, 54 |
| Hospitals' replicas | 4.5, 3.9, 4.2 | 8.7, 7.9, 13.7 | 8.6, 7.3, 9.8 |
| Hub, gateways and clients | 8.9, 8.3, 8.8 | 11.9, 11.7, 13.9 | 12.5, 11.0, 14.0 |

So the workers now use less than in 0.2, and all processes together about as much. The bursts' values were not recomputed. Instead, 185 statistics gave equal values before and after the changes,
on 8 million rows and on patients of up to 100,000 rows.

## What lost

| Option | Result |
|---|---|
| A range's first key tells whether it is empty, and only the others search for their end | 0.90 to 1.06 times on six joins. It is in 85982aaa. |
| A program with two divisions runs only on the rows where it is not NULL | 185 became 164 ms. We removed it when one patient seemed to add 0.3 ms, but that time stayed, and block sizes explain its largest case. She could still end the kernels' shortcut for an empty mask in her whole block, which was not timed. It is in 85982aaa. |

## What remains

- **Dividing a hospital** triples its jobs: 1,100 against 0.2's 390 in the smaller Burst. Binding takes 0.8 ms for each run and job, and a worker's first job of a statistic 1 ms more.
  Checking signatures and adding the parts take 7% of the workers' time.
- **The replicas** take about 8 ms per partial against 4. The scheduler and its driver are 22% of that, applying entries 12%, checking each part's runs against their requests 5%, and
  the threads that hash memory and files again 6%. The rest is transport and consensus, as [before](burst-polling.md).
- **A block's size has two stable values** for some plans, because it follows the kernel calls of the block before, and those vary with its alignment. In a population with one row per patient,
  a patient of 60 rows moved a scan of 8 ms between them, by up to 2.6 times p. Release 0.3 has the same mechanism. Sizes from the plan alone end that, but [lost](#block-sizes-from-the-plan).
- **Still slow**, at 250 to 400 ms: `ROW_NUMBER() <= 3` by cost, which sorts; a median for each patient; a division for each row; and a `RANGE` frame for every row.

## Block sizes from the plan

`experiments/block_sizes.py` cuts each range at the multiples of a fixed row count, so that no block's size follows another's work. It ran the 40 validation statistics on 20 million rows,
and every value equalled that of the adaptive sizes. Times are total CPU time as a ratio to those, over nine rounds alone and six in batches of four, or three each for the cap. The machine's load was 30 to 80.

| A block's rows | Alone | In batches | Worst statistic |
|---|--:|--:|--:|
| 524,288, divided by the share of rows that an index selects | 1.15 to 1.25 | 1.15 to 1.18 | 3.9 |
| A regression on that share and five features of the plan, fitted to 152 scans of other statistics | 1.06 to 1.26 | 1.17 to 1.22 | 2.1 |
| The size that adaptation had reached on the same rows, which is not public and shows the best case | 0.98 to 1.08 | 1.00 to 1.08 | 1.6 |
| Adaptive, but capped at half of the first row's size | 1.41 to 1.54 | 1.47 to 1.51 | 7.2 |

So fixed boundaries cost little, but the plan predicts the right size only within a factor of about 1.5. The size follows the selectivity of filters and the rows per patient, which are private.

The leak did not close either. The next table has the most time that a patient of 60 rows added to any of the statistics, in units of p, among patients of one row each.

| Rows | Adaptive | Regression | Cap | Two mappings of one snapshot, as a control |
|--:|--:|--:|--:|--:|
| 500,000 | 0.72 | 0.65 | | 0.14 |
| 700,000, twice | 0.94, 1.55 | 1.07, 1.29 | | 0.55 |
| 1 million | 1.77 | 1.44 | | 0.47 |
| 4 million | 4.05 | 3.84 | 1.80 | 0.37 |

It was a wrong guess that sizes were the main cause. With equal blocks, she still changes the method for hers, at a cost in proportion to its rows, while p has a constant for methods that was measured on 500,000 rows.
In `admissions_per_observed_year`, `compress_vector` copies nothing while every row starts a patient. Few intermediate results then let the block grow to 2 million rows, where she adds 2 ms.
In `ambulatory_to_acute_pairs` most of the added time is in `copy_ranges`. A build without the shortcuts for a full mask in `compress_vector` and `expand_vector` halved the first case in equal blocks, to 1 ms, and left the second.

We kept the adaptive sizes, since every alternative that uses no private quantity costs over 10% on average and leaves the leak. A larger term for methods, in proportion to a plan's largest block, would cover it.
At 4 p, that would make the margins of such plans about 2.5 times as long, by calculation. It was not built.
