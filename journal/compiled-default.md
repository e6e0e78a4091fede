# Making compiled scans the default

## Problem

In Burst, the largest hospital may spend about 0.15 ns on a row. Compiled scans took 0.6 to 0.7 ns, and p had a tail of 671 µs, which holds a whole node for its padding.
Joins that list pairs stayed in the interpreter, and a compilation took 0.25 s. [Heavy tiles](heavy-tiles.md) have their own entry.

**The aim is missed: on separate machines the largest hospitals now take 0.35 ns per row with AVX-512.** An earlier commit took 0.55 ns with AVX2.
Unless stated, figures are CPU ms for one run on 16 million synthetic rows, on a saturated Zen 5 whose speed varied by a factor of 2. Variants alternated in one process. Tuning has seen all four sets of statistics.

## Results

These are means from `benchmarks.compiled_scans` on a quiet machine with only AVX2, with five such processes at once. Ratios are to the interpreter in the same process, in three repetitions.

| Set | Before | After | After, with padded heavy tiles | Median ms: without and with padding |
|---|---|---|---|---|
| `evaluation` | 0.93 to 1.03 | 0.89 to 1.06 | 1.46 to 2.02 | 16.9, 27.9 |
| `validation` | 0.86 to 0.94 | 0.70 to 0.78 | 1.31 to 1.35 | 5.9, 10.4 |
| `unseen` | 0.98 to 1.10 | 0.95 to 1.01 | 1.96 to 2.37 | 9.7, 20.0 |
| `holdout` | 1.25 to 1.28 | 1.04 to 1.08 | 1.59 to 1.66 | 12.3, 18.9 |

So on AVX2 a compiled scan takes more CPU time than an interpreted one, and gains only by its p. With two segments, the pool of heavy tiles is a larger share than at a large hospital.
No quiet machine with AVX-512 was measured.

| p of the 130 statistics, AVX-512, µs | Median | 90% | 99% |
|---|--:|--:|--:|
| Before | 10.8 | 99 | 671 |
| Binding padded, and parts of whole segments | 9.5 | 22 | 119 |
| `EXISTS` by one search, and reads in the first loop | 7.3 | 19 | 98 |
| With the terms that were missing, see below | 9.6 | 25 | 104 |

The tail is searches: kept pairs have 118 and 162 µs, and other searched joins and range frames 43 to 68.

## What each change gained

| Change | Gain |
|---|---|
| One message and one pass for a worker's scans | The second run of a pass took 3.4 ms, where a lone one took 5.0. On AVX2, passes of 8 runs were no faster than passes of 4, since those kernels are bound by instructions. |
| Prefetching all of a table's columns in its first loop | 9.5 to 6.8 ms over 17 statistics, mostly with selective filters, and 6.0 to 5.7 over `evaluation`. A loop that skipped steps had waited for memory in most tiles. |
| `EXISTS` finds only the next row, without a sort | The counted cycles of a step fell from 850 to 490, and in pooled tiles by half. |
| Cells computed once for several samples, and no test for infinity after a division by an integer | 4% together |
| Seven passes of LLVM in place of its level 1 | Optimizing took 24 ms in place of 107, for code within 2%. With a quicker exit, a compilation takes 0.18 s, of which 0.11 s is the child's start. |
| A long code list as one node | Compiling the SQL with 10,000 codes took 17 ms in place of 670, against 6 ms for 10 codes. Most of the rest validates the codes. |

A scan part costs about 1 ms outside its kernels with cold caches, and so does sealing. No function has over a fifth of that.
Twenty plans need 15 s of compilation on three replicas in turn, so the 87 s of their preparation were mostly the padded loads of tiles. That is inferred, and was not traced.

## What failed

| Attempt | Result |
|---|---|
| Prefetching only the selected steps, or at 1, 4 or 8 kB | 8.7 ms and 9.4 to 10.0 ms, against 9.5 before and 6.8 for all steps |
| Masks of 16 bits on AVX2, hidden from LLVM by empty assembly | Equal times and instruction counts. The packs that it saves return as wider logic. |
| A bias that makes a range test signed on AVX2 | LLVM recomputes it in the loop. |
| The thread's CPU clock around each call of a kernel | It takes 0.5 µs, and a call 3 to 8. The driver reads the monotonic clock, and those times divide the CPU time. |
| Lower counts, to shorten the spin | Hostile tiles take a median of 0.4 of their count, but up to 0.8 on a quiet machine, and over 1 on a saturated one. The counts stay. |

## Binding

A patient's 256 own texts added 130 to 650 µs, which rounds multiply by about 250. Padding a table to the largest dictionary of its class costs the time of 2,048 texts, once for each worker unless it reads a parameter.
That is cheaper up to 64,000 texts. Each step has its own bound, and `benchmarks.binding_time` compares them with measurements. A query's public part is measured, since a pattern can be slow to compile.

## Pairs

Padding their heavy tiles would take 150 s or more, since lanes multiply one patient's left rows by another's right rows. So a kernel with one lane takes the heavy patients unpadded, and the plan's limit on pairs gives p.
It finds her row count by bisection, so that the tile's height does not affect her time, and it sorts by radix.

| Join | p, ms: interpreted and compiled | A patient with 1,500 rows, ms | A scan, s |
|---|---|---|---|
| Listed, with a sum | 60, 66 | 85, 36 | 0.42, 0.32 |
| Listed, counted | 60, 41 | 43, 19 | 2.35, 1.73 |
| `EXISTS` by testing all pairs | 60, 18 | 11, 7 | 0.91, 0.95 |
| A median of pairs | 276, 247 | 112, 109 | 0.94, 4.20 |

p hardly fell, and sorted pairs scan four times slower. The gain is that the interpreter is not needed for them.

One kind still needs it. A self-join of `DISTINCT` codes that a filter limits to six has no limit on pairs, and was counted at 1.3 s against the interpreter's 1.8 ms, so its runs failed.
The emitter does not know the plan's cardinalities. Until it does, a plan is interpreted if compiling it would multiply its padding.

## Where the first count was too low

A test that adds up the executed instructions found the first two. An independent tester with hostile plans found the others, except the last but one, which reading found.

| Cause | Excess | Now |
|---|---|---|
| A list of up to 48 items in a parameter that may be longer took a loop that was not counted | Up to 58 p | Both paths count. |
| The work for each patient was spread over the highest tile | 0.2% at 512 rows | It counts for the lowest tile of each kernel. |
| The first patient of an empty partition added a call from Python | 8 p | No row decides the number of calls. |
| p differs by instruction set | 1.6 to 6.5 times | A worker refuses a task with a lower p than its own. |
| An interrupt waited for the spin | 3,700 p | The spin ends at the limit, and the driver stops within a block. |
| A tile of 129 steps can have 10,000 kept pairs | 6 times its padding | They count for the lowest tile. |
| DuckDB raises an exception for each text | 270 p | Arithmetic counts 100 µs for each entry. |
| A run's share of a pass's CPU time followed its real heavy tiles | | It follows the counts. |
| A pooled patient evicts the caches, which slows the code after the spin | 2.8 p | Reading 2 MiB in the spin left **2.1 p, or 27 µs, which is open.** |

## What stands in the way

1. **Instructions.** A plain statistic takes about 60 for each step with AVX-512, at about 3 in a cycle, and twice as many with AVX2. 83 of the 130 statistics read the base layout, so 0.15 ns needs fewer rows: tiles for each request, or more indexes.
2. **The spin,** which is a third of a large scan. Heavy steps take a tenth of their counted time, since most filters select few rows.
3. **Searches.** Kept pairs and range frames still gather. Merging sorted targets would take an estimated third of their counted cycles in pooled tiles.
4. **Text functions of large domains,** mostly casts of numbers to text. They are 8% of generated statistics and no example, and keep the interpreter alive.
   A kernel could record their arguments and run again after DuckDB has evaluated them. But one patient could then cause a block's repetition, for an estimated p of 50 ms or more, so that was not built.
   DuckDB alone took 0.25 to 0.42 s on a million rows for three such plans, against the interpreter's 0.08 to 0.13 s. It would need its own p for plans whose row limits were chosen for the kernels.

## First runs on a saturated machine

A first run now plans, compiles and derives tiles, and takes about 0.45 s on tiny data. Workers had a niceness of 15, which gives one 3.5% of the weight of another program.
So a fault test's first run missed its deadline of 6 s at both hospitals. These are eight clusters at once, beside 48 busy loops on 32 cores, in one trial each.

| | First run, s | Second run, s |
|---|---|---|
| Release 0.5 | 0.8, and 4.1 to 5.6 | 0.1 to 0.4 |
| Niceness 15 | 5.9 to 16.5 | 0.2 to 0.8 |
| **Niceness 8** | 2.4 to 3.7 | 0.1 to 0.2 |

A replica still has six times a worker's weight. [The table at full size](time-table-0.6-compiled.md) precedes this change.

## The bound on one patient's time in release 0.6

[Padding](../docs/privacy.md#answer-time) hides p, the most CPU time that one patient adds to a run. The emitter counts each instruction's cycles at its loops' largest trip counts,
for a core of 2.5 GHz that reads 10 GB/s. Code is *variable* if values decide how often it runs, and otherwise *fixed* by the tile's height.

| Step | Why one patient adds no more | Share of p |
|---|---|---|
| Light tiles | Under the [secret order](../docs/memory.md#tiles), she changes two tiles of her class of heights in one segment. One may be new. In the other, the fixed code grows by at most 1/8, and the variable code may go from none to all. Work on single lanes, such as `exp` or a queued row, only moves with the other patients. | One tile, 1/8 of the fixed and all variable code of another, and one lane |
| Blocks | She may add one call of the kernel, and be the only one to need some of its code. No row decides how often the scan returns to Python. | 1 µs, and 3 ns for each instruction |
| Heavy tiles | A patient with over 384 rows is in a [pool](../docs/memory.md#tiles). Its **capacity** is `patient_row_limit` steps, plus 1/32 of the rows of all its patients but the highest. The kernel skips no step, and scans empty ones up to the capacity. The worker then spins until it has used their counted time, or until the run's limit. | 1/32 of the highest tile, if that is larger |
| Tiles of a costly plan | If that shortens a delay of over 1 s, or 3 s for light tiles, or if the kernel would need over 128 MiB, a kernel with one lane takes each patient by herself, unpadded. Her time is bounded by `patient_row_limit` and by the plan's limits on rows and pairs. | That time, if it is larger |
| Binding | Each step on a private dictionary spins until it has used the time of the largest dictionary below the next power of 2. Caches evict by those sizes too. Tables that read no parameter are made when the statistic is planned. | None |
| Results | Every total is written before the scan, and read after it. | None |

p depends on the instruction set. A worker refuses a scan if its own p exceeds the one that the leader pads for.
An interrupt comes within one block of its limit, so she can move it by that much. With one lane, a block has at least 32 patients.

A core that is s times slower multiplies p by s: a pool that outlasts its spin still executes the instructions of its capacity, and binding measures the core's speed first.
The counts are no bound for a dictionary of long texts.
`tests/engine/compiled/test_patient_time.py` compares them with the instructions that kernels execute on neighbouring datasets.
The [journal](compiled-default.md) has the measured times.
