# The fixed time of heavy tiles

[Capacities without thresholds](#capacities-without-thresholds) has the present design, which replaced the thresholds of the first.

## Problem

A patient with over 128 rows is in tiles whose scan is padded to a counted worst case. Every segment had one capacity of at least 57,344 steps, for all index partitions.
That spin was two thirds of a compiled scan. Only 16,000 of those steps held rows in the base layout, and under 1,000 in a partition.
The rest paid for the highest possible patient, 16,384 steps, and for the distance between thresholds.

The counted time of a step is about four times the measured one, and 12 to 35 times for searched joins. So even a tight capacity is expensive.

## What any design has to pay

A time that hides one patient and never falls short must cover her worst case wherever she may be. So the highest patient's 16,384 steps are paid once for each set of tiles that could hold her.
A rounded count that she changes with a probability of 1/32 has a distance of 32 times her rows, which is as many steps again.
Summing the counts of several segments does not help while their tiles stay apart. Each segment's highest patient then needs a tile of her own, so she changes the sum by a whole tile, and the distance becomes 32 tiles.

## Decision

**Patients with over 512 rows are pooled** into the tiles of one segment, so a scan pays both terms once. The other heavy patients stay in their segment, where both terms follow from 512 rows.
A patient is pooled by her rows in the whole table, and then in every partition. So any other patient adds at most 512 rows to each layout, and each partition can have its own capacity.

| Limit for pooling | Least steps in a segment, with three layouts | Steps of the pool at 150 million rows | Both, for 19 segments |
|--:|--:|--:|--:|
| 256 | 1,024 | 122,000 | 141,000 |
| **512** | 2,048 | 52,000 | 91,000 |
| 1,024 | 4,096 | 36,000 | 114,000 |

Sorts and searches cost two to six times more per step at 16,384 rows than at 512. Such plans get a third kernel for tiles up to 512, whose count applies outside the pool.

## The argument

Let L be the number of layouts. A patient's height in a partition is her highest row count in any table there.

1. **Capacities hold.** Heavy members are sorted by height, so the steps are at most the limit plus the sum of the heights over 32. Pooled members are no higher in a partition than in the base layout, so one capacity holds for all.
2. **Given the capacities, heavy tiles take a fixed time,** if the counted cycles hold. Her rows may change any of those tiles.
3. **A light patient changes no capacity.** She is light in every partition, and is not pooled.
4. **A patient with h rows, up to 512,** adds at most L × h to all sums together. Their thresholds are 32 × 512 × L apart, at secret offsets. So she changes any capacity with a probability of at most h / 512 / 32.
5. **A pooled patient** changes only her pool's sum, whose thresholds are 32 times `patient_row_limit` apart. That is again at most 1/32.
6. **Pools are bounded.** Beyond 2 million pooled rows, the number of pools grows at secret thresholds that are 2 million apart, up to one for each segment. That adds at most 1/128, and keeps a dataset of large patients from collapsing into one segment.

The offsets follow from the hospital's secret, so a repeated import draws nothing new.
The bound over all patients is the earlier 1/32. But a patient of 200 rows now passes a threshold with up to 1.2%, where it was 0.04%, and the earlier capacity passed none while under a tenth of the rows were heavy.
Release 0.5 had only the segments' thresholds, at her rows over 1.2 million. That rate would need a least capacity of 113,000 steps in every segment, twice the spin that this entry removes.

## Results

These are CPU ms on three synthetic segments of 7 million rows, each the least of three scans on a busy machine. Pairs are the mean and the median over a set's statistics.
The earlier time is the same count at the earlier capacity.

| | `validation` | `unseen` |
|---|---|---|
| Light tiles of a segment | 2.20, 0.98 | 3.11, 2.46 |
| Its heavy tiles, unpadded | 0.19, 0.09 | 0.26, 0.26 |
| Padded, before | 5.56, 2.58 | 8.76, 3.10 |
| **Padded, now** | **0.86, 0.30** | **1.40, 0.63** |
| The pool, once for a run | 3.12, 1.41 | 4.95, 1.71 |

Scaled to 19 segments, heavy tiles are 34% of the mean scan of `validation`, where they were 72%. **The aim of a fifth is missed.**
One searched join is half of that, since its count is 20 times its time on these rows. Without it the share is 22%.

## Rejected

| Option | Reason |
|---|---|
| One region for all heavy patients of a dataset | A capacity for each partition needs a distance of 32 × 16,384 × L rows, which is 2.9 ms for every run of even the smallest hospital. One for all partitions makes every index scan pay for 6.7% of all rows. |
| Laplace or Gaussian noise on the counts | At a total variation of 1/32, the shift that makes the count an upper bound is longer than the thresholds' distance. |
| A light limit of 256, or one for each plan | At 150 million rows it saves about 170,000 counted steps, and adds about 128,000 as padding on each worker that has a part. Smaller hospitals only lose. At the three largest hospitals of a burst on AVX2, scans and their imbalance took 70% of the workers' time and padding 7 to 11%, so it would gain an estimated tenth there. On AVX-512, where padding took 16 to 45%, it would lose. |
| Running heavy tiles inside a round's margin | The noise's offset is exactly what makes it positive with a probability of 1 − 1e-16, so none of it is spare. |
| Padding each tile only to its worst case less p / 2 | It needs classes with a secret order, whose partly filled tiles take back most of the gain. |
| Sleeping in place of the spin | On a shared core, the wait then follows the real CPU time. |
| A public number of tiles for patients of 129 to 256 rows, which run unpadded | She then changes one tile, by its variable cycles, which fits p for most plans. It would save an estimated 8% of a large scan for 3% more memory, and nothing for searches, whose p it raises by half. |
| Counting a column's memory once in a shared pass | It saves an estimated 4% of a scan, but the bound would rest on what stays in the second-level cache. |

Not built: a class of its own for patients over 2,048 rows, whose threshold counts patients. While they are few it needs one tile, so the least pool would have 20,000 steps in place of 32,768.

## Thresholds at 1/80

An independent test objected that 1/32 is weaker than the 1/73 with which the highest patient of `visits` adds a segment, and the bound on answer time may only get tighter.
So every 32 in the argument is now 80, and the threshold of small snapshots has a range of 1.3 million rows. The figures above are for 32. These are counted, for a step of 45 ns:

| | 1/32 | 1/80 |
|---|---|---|
| Least capacity of a segment and partition | 2,048 steps, 0.09 ms | 4,352 steps, 0.20 ms |
| Least pool | 32,768 steps, 1.5 ms | 57,344 steps, 2.6 ms |
| Added to a run on 19 segments | | 68,000 steps, 3.1 ms |

**Two things remain weaker than in 0.5.** A patient of 129 to 512 rows passes a threshold up to 29 times as often as she adds a segment, and so does a pooled one if `patient_row_limit` is low.
And these thresholds come on top of the segments', so their probabilities add up, in each import whose heavy rows have changed.

| Design that would close it | Cost |
|---|---|
| A capacity that the schema declares, as a share of a segment for each layout, with a threshold only beyond it | No patient changes anything below that share, in any import. A tenth of the rows takes 25,000 steps in the base layout, against 19,000 now. A partition needs a declared share too, or pays as much. |
| Pooling all heavy patients, with thresholds 1.3 million rows apart for each layout | Every patient has at most the segments' rate, though still in addition to it. The least pool has 139,000 steps, or 6 ms for every run, and the segments have none. At 150 million rows a run pays about as much as now, but the pool has to be divisible among workers. |

Neither was built: the first still has a threshold beyond its share.

## Capacities without thresholds

The design above was looser than 0.5 in five ways: its thresholds, loads with a high `patient_row_limit`, the caches after the spin, slow cores, and the effect of padded work on other workers.
Its spin was also a third of a large scan, and 3 ms or more of every run.

**The wrong assumption was that a capacity has to be public.** It only has to change by at most p. The unrounded bound, `patient_row_limit` plus the heights over 32, changes by 1/32 of her own tile.
So the rounds' noise covers it, if p is at least 1/32 of the highest tile: 512 steps for `visits`. No smaller p is possible without a threshold or noise, since a dataset of such patients grows at that rate.
At that p, light tiles of 384 steps cost nothing more. They leave 0.8% of the synthetic rows, which are all pooled, so other segments have no heavy tiles.

### The argument now

1. **The capacity holds.** Sort the heights in descending order. Each tile after the highest is at most as high as the mean of the 32 members that end with its own highest. So those tiles have at most 1/32 of the sum of all heights but the first.
2. **She changes it by at most 1/32 of her height,** and the number of tiles by 1/32. The spin follows it without rounding. A patient is light or heavy in a run, so p is the larger of the two shares.
3. **The pool executes its capacity.** Its kernel skips no step. The highest tile is extended to the row limit, and an empty tile takes the remaining steps. So she changes the executed instructions, the scratch memory that is written and the load on a sibling thread by about her share, even without the spin.
4. **Memory follows rows.** A heavy step is stored without the slots after its last row. She adds at most her height to each column of a load, as in 0.5, and 8 bytes for each step. A scan reads as little.
5. **One threshold remains,** for the number of pools, which keeps a dataset of large patients from collapsing into one segment. It applies from three segments on, where she adds a segment with at most her rows over 2.56 million. With a distance of 3.1 million, the sum is her rows over 1.41 million.
   The first segment's threshold has 1.28 million, and that of small snapshots 1.31 million, at sizes where no other applies. So all together stay below the 1.2 million that 0.5 states.

| Was looser than 0.5 | Now |
|---|---|
| Thresholds | Step 5. A dataset of a given size may have one where 0.5 had none, but the stated bound holds for all sizes. |
| Loads | Step 4, at any row limit. The filling of the pool is deleted. |
| Caches after the spin, 2.1 p | Step 3. What remained was measured at up to 3 µs, which p now includes. The 2 MiB that each spin read are deleted. |
| Slow cores | Step 3 for pools, see below. Binding multiplies its padding by the slowdown of a probe, which runs before any private work, since the padding would amplify her effect on it. A change of speed between the two is not covered. |
| Padded work slows other workers | Steps 3 and 4 for pools. For binding it stays an assumption, but 0.5 covered no such effect at all. |

### Measurements

These are 14 million synthetic rows in two segments, with the 60 statistics of `validation` and `unseen`, in CPU ms. Each is the least of five scans on a saturated Zen 5. Triples are the median, the 90th percentile and the maximum.

| | Before | After |
|---|---|---|
| Padded heavy tiles | 4.04, 8.0, 211 | **0.61, 1.26, 57** |
| The same without the spin | | 0.22, 0.43, 28 |
| Light tiles, which gained 6% of the rows | 2.45, 6.8, 12 | 3.24, 7.5, 9 |
| p, µs | 9.2, 18, 162 | **25, 51, 1,461** |

At 150 million rows the capacity is an estimated 53,000 steps, where it was 436,000. **The price is p.** Plans with searches were hit hardest, which [cheaper searches](#cheaper-searches-and-sorts) reduced.

At the default limit of 100,000 rows the trade is larger. For the 15 statistics of `omop` on 200,000 rows, a padded scan's median fell from 37 to 4.7 ms, and p rose from 26 to 323 µs. The interpreter of 0.5 had about 1,400.

Neighbouring pools were timed alternately, 150 times each, for the statistics of `validation`. With the spin, the time included some code that is sensitive to caches. These are the medians' differences in units of p, as the median and the maximum over the statistics, before p had its 3 µs.

| She has 16,384 rows, and joins | With the spin | Without it, as on a core that is too slow |
|---|---|---|
| An empty pool | 0.0, 0.3 | 0.3, 1.9 |
| One such patient | 0.7, 1.3 | 0.0, 0.7 |
| 40 patients of 500 rows | 0.0, 0.4 | 0.3, 1.6 |

The last column first had up to 7.6. One kept row left the end of a queue between two cache lines, and each later empty step stored there. Those steps now store to aligned spare lines.
While the host slowed this machine to the point that pools outlasted their spin, single figures reached 2.7 in both columns. In 0.5, the highest share on a loaded machine was 1.29, and a slower core multiplied it too.
So a pool on a slow core is of the same order as 0.5, by measurement and not by proof.

A kernel that skips no step first lost a patient's last group, since an operator had relied on its first step being dropped. The tests now compare every plan with DuckDB in both modes.

### Rejected

| Option | Reason |
|---|---|
| Noise on the largest patients' sum, drawn once for each snapshot and charged as evidence | It keeps p at 10 µs, but needs the light limit of 128, about 53,000 more steps in each run, and more with daily imports. In the scheduler's model the p99 was 146 against 150 ms at a large hospital, and 111 against 94 at a small one. |
| Thresholds within what the segments leave of the stated bound | Between 6.4 and 8 million rows they leave only one in 19 million rows, which is 600,000 steps. |
| A light limit of 256 | p falls by nothing, since the pool's share is larger, and the spin doubles. |
| No spin, since the instructions are fixed | It saves 0.4 ms of a run, but the bound would rest on the last column above. |
| Counting memory and instructions as overlapping | It would lower p by 40%. But hostile tiles already take up to 0.8 of their count. |

### Cheaper searches and sorts

These are ten statistics with searches or sorts, in two alternations. The other plans' p hardly changed.

| Change | Counted p of a searched `EXISTS`; of a distinct count |
|---|---|
| Before | 295; 187 µs |
| A gather reads a node of up to four keys, with 32 pivots in place of 64. A column that is read again counts as cached. | 202; 187 µs |
| A bitonic sort with two or three stages in registers, in place of merge exchange | 202; 122 µs |

Their pools without the spin took 15 to 50% less time. Their light tiles took between 20% less and 35% more, typically a tenth more. The p of 130 statistics is now 26.5, 77 and 705 µs at the median and the 90th and 99th percentile.
Reading memory is over a third of a typical count, and gathers are over a third of a search's.

Light tiles of 384 steps multiplied the count of pairs by nine. Sorted pairs now take a kernel with one lane for light tiles too, which scanned 500,000 rows in 0.7 s in place of 2.1.

## A lower p

With filtered layouts, the largest hospitals of a burst scanned for 13 to 23% of their workers' time and padded for 28 to 38%. The aim was a median p of 5 to 8 µs, and a 99th percentile of 40. **It is missed.**

### Why the median stays

The light tiles and the pool each give about 23 µs, so both would have to change. A light limit of 128 gives 9 µs. The pool's share falls only if a fixed **allowance** of steps hides the rows that patients have beyond about 4,096.

**An allowance hides her instructions, but not her reads.** Her 16,384 rows are a median of 9 µs of main memory's bandwidth, which replace the spin, and 3 µs of evictions after it. Other workers and a slow core see those, and today p covers them.
Without the spin, neighbouring pools differed by a median of 0.3 and up to 1.9 times today's p. So an allowance with a p below about 12 µs reopens two of the leaks above, unless empty steps read memory too.

These figures are counted or estimated, and none of the designs was built.

| Option | Reason |
|---|---|
| An allowance with secret thresholds | From three segments on, the pools' threshold can count each patient's first 4,096 rows and the allowance the rest, so the probabilities do not add. Smaller snapshots have no probability to spare, and keep today's p. At 150 million rows, the allowance takes 3.3 ms of each run and the light limit 5 ms, beside a scan of 22. Scans and padding would go from 23% and 28% of the time to 31% and 14%. A search would spin for up to 150 ms. |
| Noise on the allowance, from unused evidence | There is none: 0.85 gives an epsilon of 4.36, and the stated 4.4 leaves 0.013. Noise for 365 imports within an evidence of 0.1 takes 5.8 ms of each run. |
| One draw of the rounds' noise for each import, on whether the allowance holds | Only an overrun is charged, so it serves any size and any number of imports, for about 1.6 ms. It needs an account in the log, and has the same floor of 12 µs. It is the best of these. |
| A declared share of large patients, beyond which an import fails | It refuses data that 0.5 accepted. |
| A light limit for each plan, or a light kernel with a fixed time | The pool's share is as large, so p stays. |
| Counts nearer to a real core | On a saturated machine, hostile heavy tiles take up to 0.93 of their count, and a median of 0.49. |

### What was lowered

One searched `EXISTS` with 202 µs set the sensitivity of most long rounds. If the range of matching dates includes or adjoins the row's own date, the two nearest distinct dates on each side decide it.
Both sides are subsequences of the stored steps, so one scalar merge finds those for all lanes, without a gather. Its loop has at most as many iterations as both sides have steps. No step of the argument changes.

| Counted p in µs, with AVX-512 | `imaging_before_operation` | Median of `validation` and `unseen` | Their mean |
|---|--:|--:|--:|
| Before | 202 | 24.9 | 49.7 |
| The merge | 69 | | |
| A compaction no longer emits its filter again, which was dead code but was counted | 54 | 24.0 | 45.6 |
| A kernel that skips no step does not compact | 47 | 23.9 | 45.0 |

On 3 million synthetic rows with a padded pool, four such statistics took 1.9 to 3.5 ms of CPU time, and 7.2 to 10.3 ms with a search. Each is the least of nine alternating scans.

**A range that starts at the discharge date still needs a search,** with a p of 187 µs. Sorts and kept pairs keep 120 to 1,000 µs. A table by date, with one scatter and one gather for each step, would take an estimated third off such a search.
