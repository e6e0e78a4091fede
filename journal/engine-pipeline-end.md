# The engine's third pass: the end of the pipeline, and the interpreter

Background and method: [Executing plans](engine-execution.md).

Which statistics are popular depends on the traffic's seed, so the dearest example matters as much as the mean.
The dearest bound and add up a large share of all rows. `blood_pressure_by_age` took 24 ms in 29 blocks: 9.0 ms to
select two columns and test one, 2.8 to bound, 5.7 to merge, clamp and add, and 3.7 in Python. Its 176 MB were a
roofline of 10 ms at the 17 GB/s that a core then had.

All figures are CPU time for 31 million rows on a shared machine, with a load of 20 to 60 on its 32 virtual cores, so
the same code took up to twice as long from one minute to the next. Each pair ran on one core, with equal
parameters and equal results: alternately for the first three rows, which is good to about 3% on a mean, and
time-sliced for the others, which is good to about 1%. "Mean" is the plain mean of the 40 examples. It equals the
mean under Burst's category shares, because the examples are in those proportions.

| Change | Measured on | AVX-512 | AVX2 |
|---|---|--:|--:|
| One kernel selects, looks up, clamps, counts and adds, 4,096 rows at a time, from the stored columns. Conditions of counts become planes. | 12 single-pass statistics | 11.2 to 10.4 ms | 19.7 to 16.4 ms |
| | `visits_by_year_and_type` | 17.2 to 15.5 ms | 50.4 to 28.4 ms |
| Of that, prefetching the next rows while adding | 7 of them | 7% | 3% |
| Stored patients of one size are bounded without their offsets, two for each `pdep` | mean | 1.1% | 3.3% |
| | the kernel, half of the rows selected, limit 5 | 2.6 to 1.7 ms | 4.2 to 2.2 ms |
| Long runs of other rows are found by shifts of `starts`, instead of a list of all runs | 10 statistics on projections | 5.8% | 3.8% |
| A batch shares its block and its parameter-free rows | mean, batches of 4; of 12 | 4.1% | 3.6%; 5.1% |
| | `multimorbidity`, batches of 4 | 22.5 to 18.3 ms | 30.5 to 26.0 ms |
| Densities are estimated from 64 cache lines, and `is_full` tests one word first | mean | | 2.0% |
| A block's end is aligned by a search over up to 6,000 words instead of 200 | mean, batches of 4 | | 0.9% |
| AVX2 merges only half of a sparse word's planes | the kernel in `cost_by_setting`, separate runs | | 3.2 to 1.5 ms |
| Patients are counted on the stored planes if no patient has two cells | `period_prevalence`, its kernels, separate runs | 6.8 to 3.1 ms | |
| Rows of several partitions are added up from the projection's entries, in any order, under the bound's mask | `monthly_respiratory_trend`; `telehealth_share` | 8.7 to 7.8; 6.7 to 6.0 ms | 11.6 to 10.3; 7.6 to 6.2 ms |
| Several conditions are counted one at a time, instead of in all their combinations | `data_completeness` | 7.7 to 7.0 ms | 9.6 to 8.1 ms |
| The square of a variance is computed in the kernel | `cost_bands` | 78 to 59 ms | 103 to 69 ms |
| Fewer calls in binding and collecting | mean on 20,000 rows | 0.81 to 0.78 ms | |

The 40 prepared examples keep 3.76 MB instead of 3.67. Without intermediates,
the dearest statistics take a segment as one block: `visits_by_year_and_type` went from 44
blocks and 658 kernel calls to 4 and 48.

`accumulate_cells` chooses among three methods by the number of cells and the density.

| Method | Used for | Cost, AVX-512 and AVX2 |
|---|---|---|
| Population counts under the mask, with nothing selected | Counts in up to 256 or 96 cells, if there are only planes or the mask is dense | 4 cells: 0.4 and 0.6 ms; 32 cells: 1.3 and 2.7 ms, from the L2 cache |
| A vector pass for each cell, over the selected rows | Sums in a few cells, and sparse counts | |
| One addition for each row, which packs the count and the first sum in a word | The rest | 0.55 ns for each row, in a profile |

It counts the rows that have *at least* a cell's bits, which takes one AND for each cell instead of two operations,
and subtracts at the end. On AVX2 a table of few steps, such as month to year, takes a round for each step within 16
entries instead of a round for each 16 entries: 14.7 to 2.4 ms.

Together with the changes to the [layout](engine-layout.md) and the [kernels](engine-kernels.md), each version on its
own snapshot of the same rows, one time-sliced run for each line gave these times in ms. Time-slicing empties the
caches, so they are higher than a lone process's, and the lines ran on different cores. All results were equal.

| Kernels | Runs in a batch | Mean before | Mean after | Maximum before | Maximum after |
|---|--:|--:|--:|--:|--:|
| AVX-512 | 1 | 12.2 | 8.9 | 46.8 | 32.2 |
| AVX-512 | 4 | 9.8 | 7.6 | 43.9 | 32.2 |
| AVX2 | 1 | 13.6 | 9.3 | 56.2 | 33.8 |
| AVX2 | 4 | 11.0 | 7.6 | 44.8 | 31.2 |

The maxima are `blood_pressure_by_age` and `multimorbidity`.

## What failed in the third pass

- **Fusion was expected to halve the dearest statistics.** With AVX-512 it gained 7%. The intermediates had been in
  the L2 cache already; the time is in the first reads, and in instructions that fusion does not remove.
- **Counting in place at any density.** At 2% of the rows it read and looked up all of them, and
  `telehealth_share` went from 7.0 to 9.5 ms. It now needs an eighth.
- **Sums of more than 32 bits without replicas** made consecutive rows wait for each other's stores. No example has
  one; the harder statistics showed it.
- **Sizing a shared block by its costliest run, plus the stored bytes of all runs,** doubled the blocks of three
  cohort statistics and cost them 20 to 30%. It takes the mean of the runs.
- **Keeping shared rows until the block's end** cost `count_code_list` 30% in batches of 12, because each run reads
  other partitions. Rows that the next run does not read are freed, which leaves 13%.
- **Other block sizes.** Twice the size gained 2.4% with AVX2, and half lost 6% in batches of four. The size stays,
  because the all-core measurement above, which favors small blocks, could not be repeated.

## What remains after the third pass

L2-sized blocks are still not affordable. A block costs Python 0.12 ms with warm caches and 0.18 ms after its kernels
have emptied the L2 cache; binding costs 0.33 and 0.46 ms, and 0.94 ms with every cache cold. The profile is flat:
about 2,000 Python calls in a run, none with over 3% of their time, on an interpreter that was built without
profile-guided optimization. The mean run has 7 blocks, of which 4 are forced by the segments, and Python is still 30%
of its time, but only about a tenth of the dearest examples'. Recording a block's kernel calls and replaying them was
not built: most runs have too few blocks to repay the recording, and the calls depend on each block's densities.

Runs of a batch share only what no parameter affects. Most filters have a parameter, and the bound depends on the
filter, so everything after it differs between the runs.
