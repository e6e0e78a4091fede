# Executing plans

DuckDB needs 0.2 to 11 s for the examples on 30 million rows; the target is a mean of 12 ms. The engine
is also judged on statistics that nobody has seen, so it has no code for a query shape.

Times are CPU time on a shared machine. Percentages compare two versions time-sliced on one core, on the
plain mean of the 40 examples. Times of single kernels come from separate runs and are rougher.

## Design

- **Every value is an order-preserving unsigned code, with NULL last.** Text, dates and doubles then share
  the kernels for comparing, sorting and grouping. A NULL bitmap per value would have doubled most calls.
- **Tables first.** An expression of one small column is evaluated over its domain. Its table is then
  inspected for a cheaper form, so `year(d) = 2020`, `d BETWEEN ...` and a `CASE` reach the same kernel.
  One mechanism, a coarser form of an operand, gives the month column, `COUNT(*) > 0` without counting,
  and `ROW_NUMBER() = 1` without sorting.
- **Everything is lazy.** A set operation on patients reads only bitmaps, with no special planning.
- **Python interprets.** About 450 kernel calls and the binding take 1.4 of 8.4 ms. An interpreter in C
  could save at most that.

The first version had a mean of 9.4 ms, and equalled DuckDB on all examples and 2,000 generated statistics.

## Each change's own gain

| Change | Gain |
|---|---|
| Blocks of about 3 MB of intermediates instead of whole segments | 8% |
| A conditional aggregate or patient count scans its own projection | 6% |
| Candidate patients mask a scan before its filter, instead of after | 2% |
| AVX-512 instead of AVX2 | 13% |
| AVX2 instead of portable C | about 4 times |
| Prefix OR without a negation (the `vpternlog` that GCC chose had a false dependency) | 0.56 to 0.12 ms per 30 million bits |
| Vector prefix sums in bit compression and expansion | 0.64 to 0.45, and 0.60 to 0.30 ms |
| Totals of few cells by bit planes and population counts | 48 cells: 10.8 to 4.4 ms per 30 million rows |
| Lookups of up to 2,560 entries in registers | 13.4 to 4.6 ms per 30 million rows |
| Parameter-free tables built when a statistic is prepared | about 2 ms of each first execution |

The examples hid weak paths, so 24 harder statistics were written (`benchmarks/engine_requests/`).

| Weak path | Change | That statistic |
|---|---|---|
| A variance divided 64-bit squares in NumPy | a division kernel | 154 to 70 ms |
| Groups on an unsorted key were sorted twice | a scatter restores their order | 118 to 90 ms |
| `date_sub` converted every date to a month | each distinct date is converted once | 380 to 63 ms |

Nested aggregates of two values, descending orders and running totals got cheaper forms at the same time;
their gains were within the noise of separate runs.

## What failed

- **A pool of power-of-two buffers.** Each size class kept its own maximum, 52 MB in all, and refilling it
  after an idle period took 9,900 page faults. Plain `malloc` with raised thresholds keeps 33 MB, takes
  2,200 faults, and is 1 to 4% faster.
- **Tuning the block size.** 1.3 to 3 MB are equal; 0.7 and 6 MB lose 7%. Carrying the size from one
  segment's largest patients to the next one's smallest made every first block 2.5 times too large.
- **Distinct keys by a running OR of 64-bit masks** took 22 ms where a table of stamps took 16. It stays
  for up to 32 codes.
- **Totals by one pass per cell over bytes** never beat a scalar loop at 48 cells.
- **Branch-free bit extraction in the portable kernels** gained only 4%; it was not their bottleneck.
- **`MADV_HUGEPAGE` on the mappings** raised the share in huge pages from 82% to 97%. Any gain was hidden
  by the noise of three alternating runs (8.6 to 11.5 ms without, 9.2 to 13.1 ms with), so it is not used.

## Where the first version stood

With cold CPU caches the weighted mean of the examples was 10.0, 11.3 and 13.2 ms in three runs, at one-core
bandwidths of 22, 17 and 14 GB/s, and 9.8 ms on differently distributed data. DuckDB took 1.8 s. With
warm caches the plain mean ranged from 5.5 to 13 ms with the machine's load. The 24 harder statistics
average 30 to 44 ms.

The mean partial reads 31.5 MB, a roofline of 1.4 to 2.3 ms. About half of the time is in the kernels that
first read a column, a quarter in passes over bitmaps, and a sixth in Python. The slowest examples bound
and add up more than half of all rows.

## Bugs that the tests found

After these fixes, 20,000 generated statistics equalled DuckDB in all three instruction sets, apart from
the few that fall back to it.

- A block with too many pairs was retried at a quarter of its rows, rounded up to whole patients. With one
  small and one large patient that never shrank. Two of 12,000 generated statistics hung.
- Row numbers have 32 bits whatever their range, and the set lookup refused more than 16. One of 12,000
  generated statistics raised an error. Every lookup now accepts any width.
- DuckDB fuses the multiplication and addition in `quantile_cont`, so one result in ten differed in the
  last bit. No generated statistic showed it; a direct comparison did. Logarithms and powers also call the
  C library now, as DuckDB does.
- The smallest integer modulo -1 is 0 in DuckDB, not NULL.
- The engine cut parts by rows and the reference by patients, so a part that fell back would have counted
  some patients twice. Both now take the same range of patients. This one was found by reading.

## Second pass: the cost in a burst

A burst was bound by CPU, and its workers took seven times their roofline. The aim was to halve the mean
partial. It was nearly reached with AVX2, and missed with AVX-512.

All figures here are CPU time on a shared machine, on 31 million rows with cold caches. The versions
alternated on one core with the same parameters, and every pair of results was equal. Two copies of one
version differed by 0.5% over 24 runs of each example, and by 4% over six.

| Statistics | Kernels | Before, ms | After, ms | Ratio |
|---|---|---|---|---|
| Burst's mix, three runs | AVX-512 | 10.1, 11.6, 9.1 | 7.3, 8.4, 6.9 | 0.73, 0.73, 0.76 |
| The same, with less other load | AVX-512 | 8.8 | 6.1 | 0.70 |
| Burst's mix, three runs | AVX2 | 18.0, 18.6, 15.0 | 9.5, 10.7, 8.5 | 0.53, 0.57, 0.56 |
| Burst's mix | portable | 45.2 | 28.2 | 0.62 |
| `engine_requests` | AVX-512, AVX2 | 45.5, 99.8 | 38.0, 52.0 | 0.83, 0.52 |
| `holdout`, of which only the mean was read | AVX-512, AVX2 | 27.1, 41.4 | 23.1, 27.3 | 0.85, 0.66 |

The first guess, that NumPy and page faults took most of the time, was wrong for the mix. Of 11.0 ms,
first reads of columns took 2.9, passes over bitmaps 2.8, Python 2.8 (2.0 of it whatever the row count),
the bound 0.9 and the totals 0.6. A virtual core here is one of two hardware threads, and its throughput
halves when the other is busy, so instruction counts matter more than latencies.

| Change | Gain |
|---|---|
| The bound works in the filter's bitmap, with the stored offsets of the patients who can exceed it | mix: 12% slower without |
| Counts by plane columns and two-valued keys are population counts under the mask | mix: 2.4% slower without |
| Conditions of components are tested on the stored rows | mix: 1.8% slower without |
| Blocks start at a word, so their bitmaps are views | mix: 1.7% slower without; the copy had been mostly the first read from memory |
| A cached property without a lock | mix: 1.3% slower without |
| Few patients are copied by range | mix: 0.9% slower without; the best statistics gain 15 to 20% |
| The sum of a two-valued term is two counts | mix: none; it removes a blend and a sum from statistics with flags |
| All of the above, with selection by cache line, a fused merge of planes, totals split in registers, and partitions merged per block. Those four were not measured apart. | mix: 22% |
| Shuffle tables for AVX2: selection, expansion, scans, lookups, sets, searches | AVX2, separate runs: mix 16.3 to 11.3 ms, harder statistics 95 to 38 ms |
| Scans, groups, cells and components that no parameter affects are bound once; cheaper truth tables | mix: 7%; cold binding 1.28 to 0.79 ms. The 40 examples keep 4.9 MB instead of 3.7. |
| Runs of at most 32 rows are bounded in 32-bit lanes | 7% on seven statistics that bound many rows |
| Empty words of sparse masks are skipped | mix: 1.3% |
| In a batch, stored bytes count towards a block's size | batches of 8: 4.5% at a weight of 0.4, and a loss of 2% at 1; 0.5 is used |
| A union merges its branches instead of sorting them | that statistic: 39 to 25 ms |
| A descending order of a sorted column takes each run's last ties | 27 to 20 ms; 15.6 to 3.4 ms if the key is unique |
| Runs are reduced without storing the scan | 56 to 45 ms |
| NumPy's values are cached per block, and its lookups use the kernels | 32 to 21 ms |

Then 54 further statistics were written to look for weak paths, the second half of them because an
intermediate run had shown little gain in the holdout's mean. Most took 5 to 30 ms. These did not:

| Weak path | Change | That statistic, separate runs |
|---|---|---|
| Doubles on all rows made blocks of whole segments, because NumPy's arrays were not counted. Caching them had made it worse. | They count | 620 to 191 ms, and 293 to 74 ms |
| `GROUP BY patient_id, visit_type` sorted every row | One pass for each code | 152 to 24 ms |
| A patient's median sorted doubles | It sorts the integers | 435 to 213 ms |
| Sets of over 4,096 codes were looked up one by one | Pages in registers | 44 to 20 ms |

### What failed in the second pass

- **Grouping by a table of stamps instead of a sort.** Finding each row's group and rank took 2.5 to 4.8 ns
  per row, in loads that depend on recent stores, and the permutation came on top: 153 to 188 ms, and 28 to
  56 ms where the key happened to be sorted.
- **Ranges for every sparse set of patients.** A range costs 7 to 8 ns per column, the latency of memory,
  while a scan streams a line in 2.3. At one patient per 40 rows ranges lost 5% to the mask on seven cohort
  statistics; at one per 100 to 200 they gain 5%.
- **Prefetch tuning.** Other distances, non-temporal hints and prefetching every line of a range were within
  the noise. Hints for the outer caches lost 5%.
- **Smaller blocks.** At 0.75 MB the mix lost 21%, and 44% in batches of four: the kernels gain about a tenth
  in the L2 cache, and each block costs Python about 0.1 ms. 1.5 MB lost 0 to 20%, and 6 MB 3 to 25%.
- **Merging partitions of up to 30% of the rows** gained 9% on one statistic and lost 7% on another.
- **Clearing the bound's excess one word at a time** instead of two gained nothing by itself.

### Block size with every core busy

The block sizes above were compared on a few cores, and that misled. On an otherwise idle Zen 3 machine
(AVX2, 512 KB of L2) with all 32 cores running the examples, one run of each size gave these CPU times in
ms per 30 million rows:

| Block | 0.75 MB | 1.5 MB | 3 MB | 6 MB |
|---|--:|--:|--:|--:|
| One run at a time | 14.1 | 15.2 | 17.2 | 19.5 |
| Batches of four | 12.4 | 11.2 | 12.9 | 15.6 |

Probably the intermediates no longer fit a core's share of the L3 cache. A block now takes twice the L2
cache, and three times in a batch: 1 and 1.5 MB there, and 2 and 3 MB on the AVX-512 machine, which was not
measured with all cores busy. On one of its cores, 2 MB took 2% longer than 3 MB.

### What remains

The mix still reads 33 MB, a roofline of 1.1 to 1.5 ms. In its profile, first reads of columns take a third,
at the bandwidth of one core. Python takes a fifth, the bound under a tenth, passes over bitmaps a tenth, and no
other kernel 3%. A further halving would need a layout that reads fewer bytes, and a compiled interpreter
that makes L2-sized blocks affordable. A sort within patients (3 to 4 ns per row) and doubles on all rows
(4 to 6 ns) are the slowest general paths.

## Third pass: the end of the pipeline, and the interpreter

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

### What failed in the third pass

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

### What remains after the third pass

L2-sized blocks are still not affordable. A block costs Python 0.12 ms with warm caches and 0.18 ms after its kernels
have emptied the L2 cache; binding costs 0.33 and 0.46 ms, and 0.94 ms with every cache cold. The profile is flat:
about 2,000 Python calls in a run, none with over 3% of their time, on an interpreter that was built without
profile-guided optimization. The mean run has 7 blocks, of which 4 are forced by the segments, and Python is still 30%
of its time, but only about a tenth of the dearest examples'. Recording a block's kernel calls and replaying them was
not built: most runs have too few blocks to repay the recording, and the calls depend on each block's densities.

Runs of a batch share only what no parameter affects. Most filters have a parameter, and the bound depends on the
filter, so everything after it differs between the runs.
