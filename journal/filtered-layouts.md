# A layout for each plan

## Problem

In Burst the largest hospital spent 0.40 ns on a row, and may spend 0.15. Kernels are bound by instructions, and 83 of 130 statistics read the base layout.
The schema's two indexes serve the others, but their partitions are coarse: a whole first letter, or all emergency and inpatient rows.
So a run has to read fewer rows, by a rule that follows from the approved plans.

## Decision

**Each plan gets a filtered layout: the rows that can matter for any of its parameters, in partitions by one parameter.** It has the base layout's arrays, so the plan's kernels read it unchanged, with the same p.
A worker can therefore read it in one segment and the other tiles in the next, and nothing has to be compiled again or agreed between replicas. Every run still applies all of its own filters.

1. Each scan's conditions are relaxed to sets of values for single columns. A test of two columns, or one that is not understood, passes every row.
2. A patient is dropped if she lacks a row that an inner join, a semi-join or a `HAVING` requires.
3. One parameter's domain is divided into up to 32 buckets, each with its own filter. Listed codes give disjoint partitions, and a window of dates gives overlapping ones. No row may be in more than two, which the sets prove.

Relations that a row limit counts are kept whole. Writing that rule showed that the schema's indexes lacked it: a plan with a limit on stored rows counted only those of its partition, and so admitted patients whom DuckDB leaves out. Such a plan now reads the base layout.

## Why the bound on time is unchanged

| Observable | It follows from |
|---|---|
| Which layout a plan has | The plan, the domains and the schema. Shares of rows are guessed from the schema, and never counted. A snapshot below the existing threshold for small ones gets none. |
| Which layouts a node holds | Nominal sizes, which assume that every row passes, guessed gains and the counts of runs |
| When one becomes usable | The padded end of its derivation. That uses the account of all other loads, so a year has no more late loads than before. |
| A scan's time | One patient's rows decide only her own lanes. She is in the same segment as in every other layout, each partition has its own secret order, and her heavy steps count in p as they do elsewhere. |
| The effect of a derivation on a scan | A round ends all derivations that are before their padded end, and discards them whether or not they had finished. None starts until 1 s after a round's padded end. |

An interrupted derivation that has passed its secret share of the padded time counts as late. Otherwise a researcher could time her runs to test for lateness again and again.
The first version let a process exit when it had finished, and verified its chunk at once. A round then ran beside an exit only if the process had not finished, and since the work is discarded, that test could be repeated without limit.
Now the process lives until the padded end or the round, and is then killed at the idle priority. Its chunk is verified after that, once, in a padded step that nothing interrupts.
What remains is the memory traffic of an exit on an otherwise idle core, which depends on how far the process had got. It was not measured.
Planning and mapping can also run beside a derivation, as they can beside any load.

## Results

These are mean CPU ms of a lone padded run on 45 million synthetic rows in six segments, from `benchmarks.filtered_layouts` on a busy Zen 5. Both variants alternated, and had equal values.
Tuning has seen all three sets. The guesses of shares were written before any of these times, but after reading the statistics.

| | `validation` | `evaluation` | `unseen` |
|---|--:|--:|--:|
| Without | 11.5 | 25.6 | 20.4 |
| **With all layouts that a plan asks for** | **4.8** | **14.0** | **6.8** |
| Median: without, with | 7.2, 3.3 | 17.0, 5.3 | 16.6, 3.1 |
| With the 0.74 GB for each segment that the largest hospital has spare | 5.7 | 17.9 | 13.0 |
| With 1.5 GB | 4.8 | 15.8 | 8.9 |
| Mean MB of a segment's layout: real, nominal | 14, 63 | 20, 74 | 12, 72 |
| CPU s to derive it: mean, most | 0.25, 1.3 | 0.30, 1.4 | 0.28, 1.4 |

Other sets fell from 22.3 to 7.3 ms (`holdout`), 13.7 to 6.2 (`examples`) and, on 8 million rows of `omop`, only from 14.9 to 12.2, since the highest heavy tile has 100,000 steps there.

The rows with a limit apply the node's ranking to the measured times. Ranking by the measured gains instead would give 5.4, 17.6 and 12.4, so the guesses cost little. Choosing a layout takes a worker about 8 ms.

An independent test found three more errors, which are fixed. Codes over 2^53 were compared as doubles, so a filter dropped matching rows of such a column.
The spare memory was measured beside running derivations, whose real size then lowered it. And with several tables, blocks followed the largest one, which one row could change.

## At full size

On separate machines, with `validation`, a partial's scan fell from 24 to 9.3 ms, and the largest hospital's from 0.40 to 0.15 ns per row. That includes the new heavy tiles, and is one start.
But that hospital's preparation grew from about 95 to 161 s, and a restarted node needed 119 s to derive its layouts again.

| Change | Effect |
|---|---|
| One process derives a segment of about six layouts, and is padded for their sum | 0.6 padded s for a layout and segment, where each had 1.7 s for the case that every row passes. In 18 such batches on a saturated machine, one took 90% of its padded time and the others at most 64%. |
| Layouts stay in the descriptor store, and are verified after the other tiles | A restart derives nothing. |

Neither has been measured at full size. Batches of filters that most rows pass can be late, and then lengthen the loads of their size class, which include those of whole segments.

## What stands in the way

1. **Nominal sizes.** Real layouts take a fifth of what they count as, so the largest hospital holds about 12 where all would fit.
2. **The highest heavy tile,** which no filter shortens. It is most of what remains of plans with sorts or searches: 138 of 156 ms for one with kept pairs.
3. **Filters that most rows pass,** such as a least age or a first date. Those plans gain a tenth to a third.

## Not built

| Option | Reason |
|---|---|
| Admitting layouts by their real sizes | Every decision would be another secret threshold that one patient can pass. |
| Noised sizes | At a scale of 4% of a segment, 40,000 layouts a year would take an evidence of about 0.1, from accounts that have none to spare. |
| A layout of a public size, with the remaining patients in the base tiles | One patient then moves many others between the two, each of whom changes two tiles. |
| Counting layouts whose filters exclude each other only once | It is sound, but gave 5.6, 17.4 and 12.5 ms in place of 5.7, 17.9 and 13.0. |
| Dividing a layout's segments among the replicas | It would triple the memory, for 4.8, 14.2 and 7.3 ms. But each such run then needs a round on every replica and a call that adds its parts. Only separate machines can show whether that gains, so this is the next thing to try. |
| Ordering patients by their highest age or last date, to skip tiles | At a least age of 46, 63% of the rows remain, against 90% now. For a first date in the middle of the data, 70 to 85% remain, since patients with many rows span many years. That is about a tenth of all time. |
| Storing windows, joins or aggregates that read no parameter | In `validation`, every such operator is above a filter with a parameter, except one side of one join. It would also need a second kernel and a second p for each plan. |
| Filtering with the kernels or DuckDB | Sets of values need only one table lookup for each column, whatever the SQL, so one padded time fits all plans. Regular expressions on private texts are what they miss. |
| Gathering all columns at once when base tiles are derived | The gathers are 0.7 of a segment's 1.1 CPU s. Packing the columns into records would save an estimated 0.3 s, and need 0.3 GB more in each process. |
| Deriving beside runs, at a low priority | Its duration would slow the scans, and a burst would make it late. The price is that a node with a round in every 5 s derives nothing. |
