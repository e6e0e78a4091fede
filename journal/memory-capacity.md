# The default capacity, and data beyond it

## Problem

Release 0.5 kept 7 GiB of every node for the largest plan that it accepts, so a node with 8 GiB held 1 GiB of nominal size. On separate
machines, one hospital with 956 MB in five segments reloaded arrays throughout a burst, and the p99 was 18 s instead of 2.7.

It reproduced on three processes that saw 8 GiB, with two workers each, 27.7 million rows in five segments, and 150 runs of
`benchmarks/validation`. The versions alternated three times, with two bursts each, at a load average of 200 to 260 on 32 cores.

| | p50, s | p99, s | Loads in a burst | MB loaded |
|---|---|---|---|---|
| 0.5 | 4.3 to 5.6 | 7.1 to 10.7 | 29 to 73 | 329 to 924 |
| Three quarters of the memory, with [huge pages](huge-pages.md) | 1.7 to 2.6 | 2.6 to 4.5 | 0 | 0 |

## Who gives up memory for a large plan

| Option | Verdict |
|---|---|
| Evict when the plan is approved | One approved plan would bring the cliff back for good. |
| Evict in the node when the job starts | A sealed memfd is free only when every worker has unmapped it. A node may not learn when a busy worker's scan ends, so it would wait over 10 s, and the job would be hedged. |
| **The leader has every replica evict, and schedules a task on each worker to unmap** | Chosen. Only the scheduler knows a public time at which a worker is idle. |

The first version made the run wait for the preloader's loop, and hung in a test that had none. The demand now owns its eviction.
That loop also waited for an idle hospital before it noticed a change, so under load the memory would never have returned.
The leader at first decided from shares that were up to 5 s old, so a large plan could fail just after a load under traffic. That was found by reading, and not reproduced. It now asks the replicas first.

The arrays and the workers' shares at first added up to 108 to 112% of the memory, which only the gap between real and nominal sizes made safe.
They now add up to 100% at most, as on small nodes before.

## Real sizes

Synthetic data fills 40 to 65% of the nominal size, so one node holds files of only 30 to 50% of its memory. Three replicas divide
the segments, and so hold files of 70% of one node's memory, from 4 GiB on.

A test of the real size against a secret threshold between 70 and 75% would keep that promise on one node too. A patient with 16,384 rows would
decide it with a probability of 0.14% on 8 GiB. That would be a new exception to the bound on answer time, so it was not built.

## Beyond capacity

Each job loaded what it lacked, so different statistics read the same segment again and again. The measurements use 20 small segments, whose
padded loads are those of full ones, three nodes with two workers, and 100 runs. "Range" is a replica's share over its capacity.
The files have 0.29 GB.

| Range | Order | p50, s | p99, s | GB read |
|---|---|---|---|---|
| 1.3 | By arrival | 2.0 to 3.6 | 4.4 to 7.9 | 0.13 to 0.37 |
| 1.3 | **By window** | 4.6 to 6.0 | 5.1 to 7.5 | 0.09 to 0.19 |
| 2.0 | By arrival | 4.9, 6.6 | 10.4, 15.0 | 0.64, 1.31 |
| 2.0 | **By window** | 10.8, 12.3 | 12.0, 13.6 | 0.33, 0.37 |
| 2.6 | By arrival | 8.0 to 10.8 | 18.9 to 26.1 | 1.1 to 2.5 |
| 2.6 | By window, with each plan's own part count | 10.7 to 17.5 | 14.8 to 21.8 | 0.8 to 1.9 |
| 2.6 | By window, with one part per segment | 17.8 to 31.6 | 18.5 to 43.6 | 0.4 to 1.3 |
| 2.6 | **By window** | 16.0 to 16.4 | 16.9 to 17.3 | 0.40 to 0.47 |
| 2.6 | [Scan rounds](scan-rounds.md), with the interpreter | 54 | 90 | 2.4 |

We expected a far shorter wait. Windows read up to five times less, but the p99 hardly moves and **the median doubles**. Every part takes a margin:
a job held its worker for 173 ms, of which 125 were padding and 6 its scan. So the number of windows now decides the wait, and a lower p will shorten it.
Windows were kept because those reads came from the page cache, which a node beyond capacity lacks, and because tiles load 12 times slower.

The first rule admitted any run that arrived within 1 s of a window's opening. In the scheduler's model, an overload then started every run and
the oldest missed its deadline. Windows now admit runs for a fixed time, and started batches go before new ones.
The table above predates that change, whose time is a compromise:

| Seconds for all windows | Complete of 400 runs at once in the model, of about 160 possible | p99 at a range of 2.0, s |
|---|---|---|
| 10 | 106 | 15.4 to 17.0 |
| **12** | 126 | 11.3 to 13.8, on a quieter machine |
| 15 | 80 | 12.5 to 15.0 |
