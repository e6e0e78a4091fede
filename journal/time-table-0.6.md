# Where the time goes on separate machines, early in 0.6

## The question

Release 0.5 had [a p99 of 18 s on separate machines](time-table-0.5.md), with cores that were 80% idle. One machine cannot show those waits, because it runs out of CPU time first.
After the memory fix and the first changes to the hub's and the hospitals' paths, what is Burst's p99 with default settings, and which wait is now the largest?
And what remains with `compiled_scans` and `scan_rounds`, which are to become the default?

**With default settings the p99 is 2.9 to 6.5 s, and the limit is 0.16 s. On the same machines 0.5 missed the deadline of 30 s. The largest wait is now the queue for a worker at the busiest hospitals.
The two switches together give 2.9 to 4.4 s: they save padding, and spend most of that on slower scans.**

## Method

Commit fdaefa5f ran on 126 virtual machines with 387 Zen 4 cores and 4 GiB per core. Each of 120 hospital nodes had one core per 15 million rows, rounded, from 2 to 8.
The hub and the researchers had three machines of 8 cores each. Round trips were 31 ms to the hub and about 2 ms inside a site, through tunnels that use the machines' cores.
The [steps](../docs/performance.md#one-machine-per-node) had `--seed 29`, `--traffic-seed 411 412 413` and seven load processes per machine. Budgets were renewed before each burst, and the escrow window kept its default.

The statistics were `benchmarks/validation`, **which tuning has seen**, and the rows included patients with thousands of visits. The rows were generated, not imported.
The largest hospital had 150 million rows, against 114 million in the earlier table, whose statistics also differed. So compare with the row for 0.5 below, and not with its 18 s or 2.7 s.

Each start was a new cluster. Every ledger reconciled after every burst. Of the last partials of each start, 11,840 matched the engine's exact values within noise, and 40 also DuckDB's.
That sample omits the three largest hospitals in start 7, where the check passed its timeout. In starts 1 and 2 it has only 140 partials, because the nodes were stopped during the check.

## The wait and its limit

The limit is five round trips and four syncs. At the least CPU time per row, the busiest machine needs 0.18 s per core, which adds no backlog.
"Stolen" is the CPU time that the hosts withheld from the median machine and from the worst one. It rose during the series, so later starts had slower machines.

| Settings | Start | p50, s | p99, s | Stolen, % |
|---|--:|---|---|---|
| Default | 1 | 1.46, 1.63, 1.75 | **2.87, 3.43, 3.27** | 1; 22 to 38 |
| | 2, traced | 1.86, 2.07 | 4.42, 5.04 | 1; 32 to 33 |
| | 7 | 1.87, 2.73, 2.91 | **3.97, 5.54, 6.51** | 3 to 4; 31 to 43 |
| `compiled_scans` | 4, traced | 1.62, 2.25, 2.52 | 3.36, 4.15, 5.18 | 2 to 4; 28 to 38 |
| | 9 | 2.24, 2.36, 2.99 | 4.09, 4.23, 5.17 | 4; 34 to 45 |
| Both switches | 3, traced | 1.88, 1.99, 1.97 | 2.89, 3.52, 3.08 | 2 to 3; 33 to 45 |
| | 8 | 2.15, 2.37, 2.77 | 4.03, 3.75, 4.36 | 5 to 7; 36 to 42 |
| `scan_rounds` | 5, traced | 3.64, 9.50, 9.50 | 9.94, and then 34 and 38 runs refused | 3; 23 to 31 |
| 0.5, default | 6 | 4.12, 6.97, 5.39 | 60, 111 and 107 runs incomplete | 3; 29 |

In 0.5 one hospital of 36 million rows, on machines of 8 GiB, missed the deadline of all those runs. That fits its known reloads. The complete runs had a p99 of 27 to 29 s.
Starts differ more than the first three settings do, so these figures do not rank them.

| One run: p50 and the slowest of 48, s | New connection | Kept connection |
|---|---|---|
| Default | 0.29, 0.43 | 0.22, 0.37 |
| `compiled_scans` | 0.39, 1.06 | 0.21, 0.33 |
| Both switches | 0.34, 0.60 | 0.34, 0.64 |
| 0.5 | 0.34, 2.13 | |
| The limit | 0.16 | 0.10 |

These followed the three bursts of an untraced start. The 0.39 s, and the second 0.34 s with both switches, are not explained.

| Tenfold, traced | Refused | The others: p50, s | p99, s |
|---|--:|--:|--:|
| Default | 2,592 of 5,000 | 8.6 | 19.8 |
| Both switches | 2,979 of 5,000 | 5.8 | 10.7 |

Every admitted run was complete. The slowest refusal took 1.8 s.

## Phases

This and the next section have the second burst of each traced start. These are the seconds after the first submission at which half of the hospitals, 90% and the last had finished a phase for all their runs.

| Phase | Default | `compiled_scans` | Both switches |
|---|---|---|---|
| Pulled | 1.64, 1.67, 1.85 | 1.15, 1.16, 1.22 | 1.19, 1.21, 1.32 |
| Scanned | 1.69, 2.68, 5.75 | 1.23, 2.81, 5.12 | 1.28, 2.66, 4.10 |
| Padded and added | 1.73, 2.70, 5.89 | 1.25, 2.84, 5.12 | 1.38, 2.81, 4.15 |
| Debited | 1.75, 2.93, 5.91 | 1.28, 2.85, 5.13 | 1.39, 2.82, 4.17 |
| Accepted by the hub | 1.84, 3.06, 6.02 | 1.33, 2.93, 5.21 | 1.46, 2.90, 4.26 |

One run's steps in ms, at the hospital that answered last. Pairs are the typical run and the slowest 1%.

| Step | Default, alone | Default | `compiled_scans` | Both switches |
|---|--:|--:|--:|--:|
| Connection | 95 | 92, 98 | 98, 96 | 104, 100 |
| Admission and pull | 27 | 76, 596 | 70, 73 | 56, 58 |
| Queue for a worker | 5 | **1,062, 3,928** | **1,574, 3,719** | **1,320, 2,453** |
| Scan, with the queue of later parts | 64 | 204, 121 | 260, 170 | 319, 699 |
| Padding, and adding the parts | 0 | 111, 63 | 6, 1 | 59, 49 |
| Room in the escrow window | 0 | 148, 12 | 9, 0 | 4, 1 |
| Commit of the hold | 10 | 19, 33 | 25, 8 | 20, 19 |
| Receipt | 2 | 138, 73 | 82, 42 | 40, 43 |
| Envelope and closure | 41 | 108, 48 | 62, 33 | 37, 42 |
| Result | 85 | 75, 97 | 57, 60 | 55, 80 |

## What the machines did, up to the 90%

| | Default | `compiled_scans` | Both switches |
|---|--:|--:|--:|
| Hospitals' cores: workers; replicas; idle, % | 16; 5; 72 | 22; 5; 61 | 23; 5; 63 |
| The hub's cores: gateways; replicas; stolen; idle, % | 14; 9; 10; 58 | 13; 7; 4; 68 | 11; 7; 15; 59 |
| Disks busy: hospitals; hub, % | 1; 20 | 1; 19 | 1; 23 |
| Most sent: a hospital's machine; the hub's, Mbit/s | 14; 114 | 27; 117 | 12; 113 |
| CPU time per partial: scan; rest of the nodes with their idle cost, ms | 27; 18 | 36; 18 | 38; 15 |
| Envelope to verdict: p50; p99, ms | 84; 591 | 61; 313 | 60; 141 |

The averages hide the queue, since half of the hospitals finish just after their last pull. These are the shares of the largest hospital's 24 workers, until it finished.

| Workers' time, % | Default | `compiled_scans` | Both switches | `scan_rounds` |
|---|--:|--:|--:|--:|
| Scans | 36 | 30 | 45 | 9 |
| Off core within scans | 1 | 4 | 5 | 8 |
| Messages, and waits for the rest of a round | 6 | 10 | 22 | 8 |
| Padding | 41 | 24 | 11 | 71 |
| Free | 17 | 33 | 18 | 4 |
| Scan CPU time, ns per row | 0.50 | 0.60 | 0.69 | 0.60 |

## Why the last were last

1. **More work.** The largest hospital scans 61 billion rows in a burst. That took 22 to 31 CPU s by default and 37 to 42 compiled, on 24 cores. So scans alone need all of the second in which the runs arrive, or more.
2. **A third of the workers unused, with a full queue.** For seconds on end, hospitals ran 8 jobs on 12 workers, 16 on 24, and in Tenfold 6 on 9. The first had a node with 33% stolen.
   That suggests that the scheduler avoided one replica as slow, but the trace does not name a job's replica. These hospitals were last, or nearly, in their bursts.
3. **One job that was not split.** In the first traced burst, a job of 2.9 CPU s and 0.8 s of padding ended 3.7 s after its start, while most workers were free.
4. **Later bursts are slower.** The third burst's p99 exceeded the first's by 7 to 14% in three starts, and by 27 to 64% in three others, none of which had rounds. The mixes differ too, so growing padding is only the likely cause.

## What stands between Burst and 0.3 s, in order

1. **Scan CPU time.** At half load the largest hospital may spend about 0.2 ns per row, all overhead included. Compiled scans cost 40% more per partial than interpreted ones here, so making them the default gains nothing yet.
   This commit precedes the rule that compiles a plan only if that saves more padding than its heavy tiles take.
2. **Workers that are held or unused.** By default padding takes as long as the scans. With rounds, scans still fill only 31 to 48% of the last hospitals' worker time. Rounds must not become the default without compiled scans.
3. **Long jobs and rounds.** Even without its queue, a typical run spends 0.3 to 0.4 s in its scan and padding.
4. **The path outside the workers,** which takes 0.32 s in a burst with both switches, and 0.26 s alone by default. The result takes 55 to 85 ms for one way of 15 ms, and admission 56 to 76 ms.
5. **The tail of verdicts,** at 0.1 to 0.6 s. The escrow window, the largest wait in corrected 0.5, now matters only when verdicts stall. It may return when the queue is gone.

Two observations are outside that path. Preparing the 20 compiled plans took 58 to 87 s or more on the slowest node. And leaders handed over to a faster replica 114 times in eight starts, on these uneven machines.
