# The engine's second pass: the cost in a burst

Background and method: [Executing plans](engine-execution.md).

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

## What failed in the second pass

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

## Block size with every core busy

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

## What remains

The mix still reads 33 MB, a roofline of 1.1 to 1.5 ms. In its profile, first reads of columns take a third,
at the bandwidth of one core. Python takes a fifth, the bound under a tenth, passes over bitmaps a tenth, and no
other kernel 3%. A further halving would need a layout that reads fewer bytes, and a compiled interpreter
that makes L2-sized blocks affordable. A sort within patients (3 to 4 ns per row) and doubles on all rows
(4 to 6 ns) are the slowest general paths.
