# The cost of a scan, fourth pass

Workers took 101 of a burst's 145 CPU seconds. The aim was to halve a scan, and it was missed.

Unless stated, figures are CPU time for 55 million rows on a shared Zen 5 machine with a load average of 30 to 90. Two versions
alternated on each of four cores with equal parameters. Two copies of one version differed by 1% on a mean, and by up to 15% on one
statistic. The holdout was profiled this time, so it no longer shows that a gain generalizes. 17 further statistics were written
halfway, and they too then led to changes.

## Where the time was

| Part | Examples, ms | Holdout, ms |
|---|--:|--:|
| Python, including about 1 µs for each timed call | 3.0 | 9.2 |
| Adding by cell | 2.0 | 2.5 |
| Wavelet trees | 1.1 | 1.6 |
| Selecting, expanding and scanning bitmaps | 0.7 | 3.5 |
| The bound on stored rows | 0.1 | 1.8 |
| About 35 other kernels | 3.0 | 12.0 |

In the workers of a small burst, the kernels had 49% of the samples, the interpreter 36% and the operating system 3.5%. The guess
that page faults or the allocator's trimming matter was wrong.

On an idle Zen 3 machine (AVX2), a mean example took 11 ms alone and 21 ms with all 32 cores scanning, or 15 ms in batches of three. So
the scan alone explains the workers' time. Kernels that first read a column took 2.3 times as long on all cores, and the others 1.6 times.

| Block size there, all cores, one run each | 0.25 MB | 0.5 MB | 1 MB | 2 MB | 4 MB |
|---|--:|--:|--:|--:|--:|
| Examples, ms | 23.8 | 20.0 | 20.8 | 22.2 | 27.6 |
| Holdout, ms | 55.6 | 46.6 | 45.4 | 48.0 | 61.1 |

So the size stays for most plans. Only those with over 50 kernel calls in a block get larger ones. That was measured on four cores with a limit of
2.5 times, and not on all cores, so the limit is 2. `experiments/all_cores.py` can settle it.

## Result

The table gives the time relative to bdc28d6, including what the runs of a batch have come to share since then. All results were equal.

| Kernels | Runs in a batch | Examples | Holdout | 17 further |
|---|--:|--:|--:|--:|
| AVX-512 | 1 | 0.91 | 0.73 | 0.80 |
| AVX2 | 1 | 0.90 | 0.75 | 0.78 |
| AVX-512 | 4 | 0.80 | 0.62 | 0.69 |

[Against 0.1](earlier-figures.md#one-partial), single runs of its examples are still 8 to 12% slower. `data_completeness` takes twice as long,
because it bounds four samples where 0.1 bounded one. A test such as `BETWEEN 'I10' AND 'I15.9'` reads its index's entries, since the dictionary may
no longer show that whole partitions match. The interpreter takes about a tenth longer.

## Each change's own gain

| Change | Examples | Holdout | Best case |
|---|--:|--:|---|
| Trees share `expand_bits`, and it and `compress_bits` work in stages (AVX-512) | 4% | 4% | A tree's word: 1.48 to 0.64 ns |
| The bound counts first, touches only patients over the limit, and returns their number | 2% | 4% | `data_completeness` 21% |
| `set_bits` and `rank_bits` compute addresses in vectors; ranges are copied by 64 bytes | 1% | 3% | Those kernels: 13 to 28% |
| Eight replicas of the totals instead of four | 2% | 1% | 0.66 to 0.54 ns a row |
| The runs of a batch share a pass, in which their masks are planes (batches of four) | 9% | 5% | `blood_pressure_by_age` 51% |
| Tables of steps, 56-bit fields and rotated sums (AVX2) | 9% | 2% | |
| A short frame has narrow sums; a mean is tested for NULL without dividing | | | `pressure_spikes` 231 to 120 ms |
| The next four together | 1% | 5% | The 17 further statistics: 12% |
| Sorted keys cut the runs before patients are counted by cell | | | By year and setting: 71 to 33 ms |
| Merged partitions copy their row numbers once, and find patients through their mask | | | 15 to 22% on two joins |
| A count of a nullable condition counts bits | | | 23% |
| A clamping test copies sparse values out, for the sum to reuse | | | `cost_by_setting` 16% |
| A condition on many selected rows uses the tree | 0% | 0% | 28% |
| Blocks grow with a run's kernel calls | | | 12 to 20% on seven long plans |

Most holdout means leave out `pressure_spikes`, which was a third of its time. Its loss against 0.1 probably came from the fixed
largest patient of 100,000 rows, which widened every count to 32 bits.

Two of these had failed or been removed before. AVX-512 for the trees had lost as one loop, whose chain of dependent instructions was
too long to overlap. Tables of steps had been judged on a holdout that hardly uses them.

## What failed

- **The first bound that counted first** was up to 65% slower than 0.1's where most patients exceed the limit, since it bounded long runs one
  at a time. Today's examples have large limits and hid that; 0.1's request files showed it. Long runs are now bounded in vectors,
  and short ones up to eight at a time: 4.9 ms against 0.1's 5.5 for a dense mask, and 3.0 against 5.0 for a sparse one. With AVX2 the dense case is
  no faster than in 0.1.
- **56-bit fields** wrote one byte past a stack buffer. Results stayed right, and only the sanitizers found it.
- **More prefetching**, in trees, scans of bits, long ranges and between the chunks of a masked pass: 1% at most.
- **Huge pages for the heap:** 1 to 2%.
- **Sums of few cells in lanes**, again: up to 22% on single statistics, but under 2% on a mean.
- **Other thresholds** for trees, ranges and ranked rows: within the noise. Merging partitions of up to 20% of the rows made one statistic 2.4
  times slower, because it replaced a test of bit planes; a conditional aggregate no longer does that at any share.
- **A cost model for shared passes** gained nothing over always sharing.
- **Saving two of twelve instructions** in the AVX2 expansion, or the shifts in its selection of bytes: nothing.

## Replaying a block's kernel calls

The interpreter is 25 to 40% of a run, at 4 to 6 µs for each kernel call, and its profile is flat. Replaying a whole run's recorded calls with their
exact arguments, in blocks of a segment, took 15 to 23% less time than interpreting it. A real replay needs symbolic lengths, guards for every choice
by density, and about three times a block's interpretation for each recorded path. That leaves an estimated tenth, and one patient could cause a failed
guard. It was not built.
