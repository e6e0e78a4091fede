# Workers

Everything in a worker except the operators and kernels. Times are CPU time on a shared machine, unless stated.
A **slice** is a quarter of Burst on 8 cores: every fourth hospital by size, with the runs that it gets in the whole
burst. Two slices stay up and take bursts alternately. Single bursts differ by 10%, so smaller gains were measured as
shares of a profile, or outside the cluster.

## Problem

Workers took 117 to 127 CPU s of a full burst, against a roofline of 17. `perf` of the workers alone:

| Where | In a full burst | The same runs, in 8 processes without a cluster |
|---|--:|--:|
| Kernels | 68 s | 49 s |
| Interpreter, `malloc` and NumPy | 39 s | 18 s |
| Operating system | 7 s | 0 |
| OpenDP | 5 s | |
| Signatures and HPKE | 4 s | |

So the first guesses (page faults, TLB misses, allocator churn) could explain at most 6%. Most of the excess is cold
caches: a partial on 5 million rows takes 1.6 ms warm and 2.6 ms cold, of which binding is 0.6 and 1.2 ms.

## Sharing a scan

A large hospital gets 300 to 400 runs in a second, of 40 statistics.

| Option | Gain | Decision |
|---|---|---|
| Advance the runs of one statistic block by block, so that only the first reads from memory | 10% of the scan, in batches of up to 6 | Kept |
| Also share equal kernel calls between those runs | At most 16 to 20% of kernel time in three traffic mixes; 11 to 24% in four, after the kernels were rewritten. About half was the copying of unaligned bitmaps. | Dropped |

The second was measured by memoizing every kernel call within a block. Most statistics filter on a parameter first, and
the per-patient bound depends on the rows that pass, so nearly all later work differs between runs. The guess that
scans wait for memory, and that a batch of ten would be several times faster, was wrong.

Batches form only from runs that are already queued, so a lone run never waits. One rule sizes every job: it should take
one worker's share of the outstanding work, within 10 ms and 0.15 s. A shorter run is batched and a longer one split.

| Risk | Guard |
|---|---|
| One invalid or failing run fails its batch | The runs are repeated one by one |
| A run needs DuckDB, which takes seconds | The batch fails instead, with the same effect |
| A statistic costs far more than its default estimate | It is not batched until it has run once |
| A busy researcher's runs overtake others in batches | Only within 0.5 s of virtual time |
| A long scan's parts occupy every worker | Each part has a later position in the queue |

A run whose parameters make it much slower than its statistic's mean still delays the others of its batch.

## Each change's own gain

| Change | Measured on | Before | After |
|---|---|--:|--:|
| Batches, and a preference for the leader's own workers | Slice, mean of 4: workers; owner replicas | 18.5; 4.0 s | 17.3; 3.4 s |
| Noise is drawn only while a timer fires on time | OpenDP's share of the workers' samples: a full profile that includes the gaps between bursts, then a slice's burst. Not like for like. | 3.7% | 0.6% |
| The reserve is an array of 64-bit integers | Memory per worker, computed | 1.6 MB | 0.26 MB |
| Segments are written in aligned 2 MiB pieces | A copy written in aligned pieces: MB mapped as huge pages; scan time | 786; 10.0 s | 1,042; 9.8 s |
| The memory limit keeps `/proc/self/statm` open | One execution, cold | 119 µs | 68 µs |

Workers of small hospitals finish first, and used to refill their noise reserves while the others were still busy.

Batching raised the slice's p99 from 2.63 to 2.82 s, while its p50 fell from 2.05 to 1.82 s. One hospital has half of a
slice's work, so its last jobs end the burst. A model of the whole machine was therefore built: the real dispatcher,
measured costs per statistic, processor sharing on 32 cores, and an assumed gain of up to 20% from a batch. It gives the
mean p99 of four bursts, at two engine speeds.

| Policy, in the model | Slow engine | Fast engine |
|---|--:|--:|
| No batches | 5.09 s | 2.67 s |
| Overtaking by 1 s, jobs of 0.25 s (the slice above) | 4.49 s | 2.50 s |
| 0.5 s, 0.25 s | 4.46 s | 2.45 s |
| 0.5 s, 0.1 s | 4.54 s | 2.39 s |
| 0.5 s, 0.05 s | 4.79 s | 2.44 s |
| 0.12 s, 0.25 s | 4.62 s | 2.41 s |

0.5 s and 0.15 s were chosen. The prefetch depth, the shortest part and more workers each moved p99 by under 5%. Giving
large hospitals more of the workers or a higher priority made it worse, because those of middle size then finish last.

With those limits and the rewritten kernels, batches were switched off and on in six alternating pairs of slices:

| | Workers, CPU s | Owner replicas, CPU s | p50, s | p99, s |
|---|--:|--:|--:|--:|
| Without | 18.3 (16.6 to 19.5) | 3.5 | 2.07 | 2.62 (2.43 to 2.80) |
| With | 15.2 (14.5 to 16.9) | 2.9 | 1.77 | 2.42 (2.24 to 2.74) |

The engine alone, on all cores of an idle Zen 3 machine with blocks of 3 MB, took 17.2 ms per 30 million rows singly and
12.9 ms in batches of four. Before the kernels were rewritten, batches had saved that machine's workers only about 3%.

## What failed

- **Huge pages for the scratch heap** (commit 5dcc5f0). Two processes time-sliced on one core showed 1 to 4% less CPU, and
  3 to 7% with `glibc.malloc.hugetlb=1`. A slice's page faults fell from 67,000 to 24,000. But the operating system's
  share of the workers' time rose from 3.7% to 5 to 8%, and to 14% with selective counts, in clearing huge pages.
  Probably the hypervisor takes free huge pages back within seconds, which a loop that reuses them at once never sees.
- **Never releasing scratch memory** did not move that share (3.2 to 3.7%).
- **Blocks of half or twice the size in a batch** were 2% slower.

## A partial of 100 rows

| µs | In a burst | A lone run |
|---|--:|--:|
| Verify the run | 120 | 240 |
| HPKE | 120 | 300 |
| Sign | 40 | 60 |
| Noise | 15 | 50 |
| Execute | 50 | 430, before the `statm` change |
| All, with the instrumentation | 430 | 1,280 |

In a burst two thirds is cryptography. A lone run finds every cache cold. Generating HPKE's ephemeral key ahead of need
would save about half of its time, but the library takes no such key, and HPKE is not to be assembled by hand.

## The tests for reused samples

They compared outputs at scale 2e11 for equality. That scale is sound: it is the reserve's path, and two of 2,000
magnitudes are equal by chance in about 5 of a million test runs. But the tests were not strict enough. Of six deliberate
bugs they missed four:

| Bug | Before | Now |
|---|---|---|
| A fork keeps the reserve | Found | Found |
| A vector's last sample is put back | Found | Found |
| A sample is read and then removed, not atomically | Missed | Found |
| A sample is reused with the other sign | Missed | Found |
| The idle refill duplicates samples | Missed | Found |
| A fork keeps the reserve, and the test's scale bypasses it | Missed | Found |

A new test numbers the samples and accounts for each one, across cells, components, scales and threads that switch every
microsecond. The fork test now asserts that it draws from the reserve.

## Bursts of many mixes

All earlier tuning used one traffic seed, and other seeds missed the target. `benchmarks.burst` now draws a new mix for
each burst. A slice's timeline at seed 11 showed where the wait goes:

| Observation | Figure |
|---|---|
| Cores are saturated from 0.2 s until about 0.3 s before the end | 0.3 to 1.9 idle core-seconds of 22 to 40 |
| Workers' time: scans; checking runs; HPKE and signing; noise; the rest | 17.7; 0.9; 0.6; 0.4; 1.6 s |
| Mean batch size, weighted by cost (harmonic) | 2.0 to 2.7 |
| One run on 60 million rows with cold caches, in batches of 1, 2, 4, 8 and 16 | 12.8, 11.1, 9.4, 8.5, 8.0 ms |
| The same in batches of 4, split into 4 parts | 12.0 ms |
| p99, against the end of the burst, whose last run arrives at 1 s | 0.6 to 0.8 s earlier; 1 s is the limit |

The same slice varied by 25% between bursts, so policies were compared in a **model** of the whole machine: the real
dispatcher and queue, 40 hospitals, those measured costs, and processor sharing on 32 cores. Each figure is the mean p99 of
14 mixes. The model reproduces the slice's batch size and its gap between p99 and the end. It knows nothing of caches or
wake-up delays, and the costs were measured again and scaled between rows, so compare only within a row.

| Change | Measured on | Before | After |
|---|---|--:|--:|
| A replica is not sent a further long job ahead of need | Model | 2.37 s | 2.34 s |
| Holds are proposed after 0.3 CPU s of work, without their wait of 0.25 s | Model | 2.37 s | 2.24 s |
| On contended cores, a hospital runs one job plus one per 0.4 s of backlog | Model | 2.24 s | 2.17 s |
| | Model, with a faster engine | 1.58 s | 1.45 s |
| On contended cores, a small backlog waits up to 0.25 s to form batches | Model | 1.46 s | 1.40 s |
| | Model, selective counts | 1.05 s | 0.89 s |
| Overtaking by 0.35 s, not 0.5; 0.4 was chosen, since a slow engine prefers more | Model | 1.40 s | 1.36 s |
| The last two together | Slices of selective counts, mean of 8: owner replicas; jobs | 2.06 s; 480 | 1.64 s; 332 |
| | Slices of 6 mixes: p99; workers | 2.63; 15.8 s | 2.62; 15.7 s |
| **All five together** | Slices of 6 mixes, alternating: p99 | 2.43 s (2.10 to 2.65) | 2.08 s (1.46 to 2.54) |
| | Their workers; owner replicas; clients, whose work is the same | 16.1; 2.70; 1.94 s | 15.2; 2.37; 1.90 s |
| | Overhead on 8 cores, 6 bursts: p99; one run | 1.08 to 1.21 s; 27 ms | 1.00 to 1.19 s; 27 ms |
| On contended cores, a statistic's first runs form batches of up to 4 | Model of a first burst, slow engine | 3.12 s | 2.96 s |
| | Two first slices each: batch size; p99 | 2.3; 2.8, 3.1 s | 2.6; 2.3, 3.4 s |
| The noise refill sleeps between batches | Slice, mean of 5: workers' time outside tasks | 1.63 s | 1.15 s |
| It pauses after a measured wait for a core, not after a late timer | Slices of mixes with many cells: refilling during the burst | 0.33 s | 0.04 s |
| The reserve holds 65,536 samples, not 32,768 | Drawing during a burst at seeds 11 and 12, in different starts | 0.3 to 1.6 s | 0.0 to 0.1 s |

Two further mixes of the alternating slices are left out, because other processes took the cores: the old code's p99 was
7.9 and 13.3 s, and the new code's 2.4 and 2.5 s. The larger reserve costs each worker 0.26 MB, and 0.4 CPU s more after
a start or a renewal. On a machine that is never idle it stays empty, and runs draw their own noise: with gaps of 1 s
on loaded cores, slices drew for up to 1.6 s whatever the mix.

**Contention** is what the kernel reports in `schedstat`: the time that a worker was runnable without a core. Processor
sharing gives every worker the same share, so small hospitals used to finish at once, on three replicas, in batches of one
and with a commit for nearly every run, while the large ones decided the p99. Each leader now limits itself, and needs no
knowledge of other hospitals. With one machine per node workers seldom wait, and a replica that does not wait is never
limited. That case was modelled, and [a part of Burst](deployment-at-scale.md#a-part-of-burst-at-commit-95b44d3) later showed no
regression in it.

The first version counted every running job against the limit. A review showed that one stuck job then let the others run
only once per 0.5 s. A job now counts for 0.5 s at most.

| Not adopted | Result |
|---|---|
| Larger batches: jobs of 0.3 or 0.6 s, overtaking by 1 s, up to 16 runs in a split batch | Up to 4% less CPU, but p99 from 2% lower with a slow engine to 10% higher: the oldest runs wait for the newer ones |
| Less overtaking near the end of the queue | No change |
| Oldest run first across all hospitals | 3 to 11% better than the limit above, in the model, but nodes would have to share a lock, which a paused node could hold |
| A worker's `nice` value follows the age of its run | From 3% better to 8% worse, and raising a priority needs a privilege |
| More workers for hospitals of middle size; for all | No gain; up to 4% with a slow engine, for more memory |
| An estimate from a scan's first part; a lower default estimate | Under 1% of a first burst |
| Ending every replica's contention when one reports none | No change |
| One TLS context per CA in a client process | Would save 0.28 ms of a connection's 4 ms, and only in a process with many identities |

The guess that 150 workers inflate each other's scans was not confirmed: the costs of one process with cold caches, on the
same loaded machine, predict a slice's scans. The leader's profile is flat, with about 15% in the dispatcher and the queue.
