# The order of work in bursts of many mixes

Background and method: [Workers](workers.md).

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
