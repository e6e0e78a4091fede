# Sealed memory and preferred replicas

## Problem

Release 0.3 verified, after each scan, every byte that the scan might have read. On 29 million rows a scan took 5.7 ms and its
verification 21 ms. A prototype that verified whole segments once cut the workers' CPU time of a quarter-size burst from 21 to 10 s.
But it shared memory between replicas, which separate machines cannot do, and three copies of Burst's data are 122 GB.

## Decisions

**CRC-32 for loads.** Per GB from the page cache, copying into a memfd took 0.71 s, mapping it 0.24 s, SHA-256 0.57 s and CRC-32 0.08 s.
A manifest has one SHA-256 per file, which cannot verify a column. The table of CRCs that a node computes while it checks those hashes
can verify any range, in every released format.

**One mapping per chunk.** Mapping chunks at their file offsets within one reserved range would have left the engine unchanged. But
neighbouring arrays share pages, and a read of a missing array would have been a segmentation fault instead of an exception.

**The node loads a job's chunks before the job starts, and the job pins nothing.** Three natural designs each leak a scan's unpadded time:

- A worker that asks for the next segment when it has finished one changes the cache at a secret time.
- A pin that ends with the scan decides which chunk a concurrent job evicts.
- A request to map pages that queues behind a scan delays the next job by an amount that includes that scan. So mapping is a
  scheduled task.

**Parts are cut by segment number.** They were cut by row count, so one patient decided whether a part touched the next segment, and with
it whether that segment was loaded.

**Nominal sizes from the schema.** The examples' arrays count as 484 MB per segment, and its whole file has 287 MB. So a default node uses
less of its memory than it could. Real sizes rounded to a grid would add a threshold that one patient can cross. Noised sizes would give
new evidence with every import. Neither was built.

**A secret threshold for late loads.** Noise on every load would accumulate evidence while a node streams data. With a threshold that
rises after each late load, their number is logarithmic in the disk's slowness. A patient with 16,384 rows is 0.2% of a full segment, and the
threshold is uniform over 40% of the padded time, so she decides a given late load with a probability of about 0.5%. That is an argument, not a
measurement. It is weaker for a small segment on a disk that is slow enough to make its load late.

**Eviction by the use of a group.** Scans are cyclic, so least-recently-used eviction would miss on every chunk once a range no longer fits.

**Placement only when needed.** A divided scan costs a job on each replica and one that adds the parts. So a hospital divides its
segments only if some node cannot hold all that is read.

## What went wrong

- At first, replicas could start any number of batches ahead of a slower one. Those batches miss later runs, and each reserves evidence.
  They are now limited to two thirds of the worker count. The gain of that limit alone was not measured.
- In the scheduler's model, the parts of a replica whose workers were all stuck never started, since only a started job is hedged.
- An idle worker released evicted chunks once its reply had arrived. How many were left for the next job could show when a long scan
  had ended. It now waits until the scan must have ended.
- A new leader knew no plans, so its first statistics seemed to fit every node and could displace the chunks of the others. It now starts from
  the previous leader's selection.
- A worker read a DuckDB copy of a snapshot if a benchmark had left one beside it. Nothing verifies that copy, so workers now ignore it.

## Large hospital

`python -m benchmarks.large_hospital --rows 72e6 --workers 4` ran on 8 cores of a machine with a load average near 60, so only
large differences count. The two memory sizes alternated twice. The figures are p99 in seconds, and every run completed.

| Burst | All in memory | 40% on each node |
|---|---|---|
| Healthy, three bursts | 1.03, 1.10, 0.96; 0.62, 0.69, 0.66 | 1.37, 1.28, 2.48; 1.22, 1.01, 0.91 |
| The leader is killed during it | 0.79; 0.70 | 7.1; 7.8 |
| A node has been down for 30 s | 0.74; 0.55 | 8.4; 8.8 |

The healthy bursts take about 1.4 times as long at the median, against a target of 1.3. At this size a scan takes only about 13 ms,
so the margin and the messages of each further part weigh more than they would with a billion rows.

The killed node misses its target of twice the healthy time by far. Two nodes hold 80% of the arrays, so loading the rest once would
take 0.5 CPU s. The nodes used about 7 s more than when healthy, which suggests that each batch loads its missing chunks again.

- At first the survivors kept their ranges and halved that of the dead node, which moves the least data. Every scan then had at least six parts, and the
  two bursts took 14.2 and 12.9 s. Dividing the segments anew gives two parts. The padding changed between those measurements too, so the gain is not
  that change's alone. In the earlier measurement all 1,500 partials were checked against the engine.
- Not tried: order a replica's jobs by segment, so that all queued batches use a loaded chunk before it is evicted. That is the way to the roofline.

## Hedges on contended cores

On contended cores a job is first hedged after over a second, which was also the time after which it could leave its replica. So the hedge went straight to
a replica that had to load its segments. A full-size Burst on an overloaded machine had 213 hedges in two bursts. During the first, shared memory rose from 69 to
80 GB, and the nodes used 156 CPU s, against 62 in a run with 14 hedges. The loads were not counted, so they are the likely cause and not a proven one.

A part now stays on its replica for 3 s more while the hospital is contended. In the scheduler's model, both late hedges of a saturated hospital then stayed, and the longest wait
was 6.05 s either way. The cost is that a replica whose workers are all slow or stuck, while its node answers, holds its parts 3 s longer in a burst.
