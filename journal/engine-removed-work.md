# Removing work from scans and from a worker's first run

The aim was to halve the engine's CPU time. It was missed: scans became 8 to 28% faster, and not at all on the `omop` schema.

## Method

Two source trees ran alternately, one batch at a time, on each of four cores of a shared Zen 5 machine (AVX-512, load average 50 to 90). Batches had 1 to 4 runs
with fresh parameters, and all results were equal. The data were mapped files of 32 million visits and 24 million OMOP rows. One statistic's ratio has an error of about
10%, and a mean of about 2%. Every set was profiled, so none is unseen. No full burst was measured.

| Mean CPU ms per run, three comparisons | Before | After | Ratio |
|---|--:|--:|--:|
| `examples` | 4.33, 4.65, 4.28 | 3.71, 4.00, 3.65 | 0.85 to 0.86 |
| `benchmarks/holdout` | 9.25, 9.76, 9.36 | 6.84, 7.00, 6.84 | 0.72 to 0.74 |
| `benchmarks/unseen` | 7.86, 7.78, 7.99 | 7.16, 7.15, 7.28 | 0.91 to 0.92 |
| OMOP examples and holdout | 3.31, 3.71, 3.27 | 3.31, 3.63, 3.26 | 0.98 to 1.00 |

"After" includes the changes for shorter padding that were made at the same time. After the search for kept pairs, `vascular_events_after_infection` scans 1.4 times as long.

## Each change's own gain

| Change | Statistic | Before, ms | After, ms |
|---|---|--:|--:|
| No sort by a key that is sorted among the rows with equal earlier keys (from the comparison of all changes) | `emergency_revisits` | 18.6 | 3.4 |
| | `pressure_spikes` | 79.5 | 25.5 |
| | `admission_after_emergency_discharge` | 40.4 | 17.4 |
| One partition is preferred to a merge of several | `stay_dispersion` | 4.6 | 2.0 |
| | `missed_diagnosis_lookback` | 14.6 | 9.0 |
| An index serves code ranges, and prefixes that lack one character | `retention_in_care` | 4.7 | 2.4 |
| | `bed_days_of_lung_disease` | 9.3 | 6.8 |
| A group by patient does not merge partitions | `multimorbidity` of the examples | 25.7 | 13.9 |
| | `age_at_first_diagnosis` | 5.3 | 4.4 |
| A set is tested on a sparse array's stored values | `joint_replacement_cost` | 19.5 | 15.7 |
| A range copy prefetches every line that it loads | `pain_and_mood_overlap` | 9.1 | 7.3 |
| A tree node is prefetched before its children are searched | Five statistics with date filters | | 2 to 5% less |

The stored order needed no new format. A snapshot with an `importer_version` is ordered by `list_sort_columns`. Earlier importers ordered ties in several ways, so
their snapshots are still sorted, and the padding still counts the sort.

A prefix such as `I1` covers a private number of partitions. A block therefore skips those that are empty in its segment, so that one patient's own texts cost
little outside hers. Doing that for listed keys too cost OMOP plans 2%. A block's size follows the keys that the filter lists, and no longer the partitions that exist.

## The first run

| Change | Before | After |
|---|--:|--:|
| Public terms are bound at planning: a first batch of two runs on no rows, mean of 110 statistics | 2.6, 3.0, 4.4 ms | 1.8, 1.7, 2.1 ms |
| A searched join reserves no memory for pairs | 25 to 59 MB | about 3 to 5 MB on `visits` |
| A join with ranked pairs reserves memory for the kept ones: `vascular_events_after_infection` | 166 MB | at most 7 MB |

A later batch takes 0.8 ms. Binding everything at planning would reach that, but planning is not padded, and a table over a private dictionary takes longer for each
text that only one patient has. So a plan with such a column is bound on a placeholder dictionary, and keeps only constants and tables over public domains.

The reservation was found in a small burst, where its page faults took 1.1 of the workers' 15.7 CPU seconds. They cost 0.5 to 1.8 ms per MB on that virtual machine.
`MADV_POPULATE_WRITE` was not consistently faster. A plan that does list pairs still reserves up to 246 MB.

## What lost

| Option | Result |
|---|---|
| Masked loads in a range copy | 7 to 33% slower on plans that copy ranges |
| Prefetches into L2 only, or non-temporal ones | Within 1% |
| Blocks of twice the size; other thresholds for ranges and trees | Within 1% on the means |
| Copying out the rows of a selective code filter without an index, for one run or a batch | 0.79 to 1.10 times on six statistics |
| A batch tests wide columns for clamping under each run's mask | 0.87 to 1.07 times |
| Prefetching gathers from long tables | Up to 11% on four statistics. Removed after 6754addb, since one patient could move a length past the threshold. |
| Extremes of bit planes by bitmap scans, plane tests before selection, and conditional aggregates without a merge (`experiments/scan_shortcuts.patch`) | 0.92 to 1.14 times on twelve statistics |

## What remains

Before these changes, the kernels had 65% of the samples and the interpreter 29%. Apart from the sort, no kernel had over 7%. Those that read a whole column ran at 25 to 36 GB/s.
The interpreter takes about 4 µs per kernel call with a flat profile, probably because each block evicts it from the cache. On OMOP data, the kernels are under half of a run.
A further factor of two therefore needs both fewer bytes, as from more indexes, and fewer interpreted calls.
