# One scheduler, with padded slots

The slots described here were later replaced by [noised overruns](noised-overruns.md). They are in commit bdc28d6, to which
the two patches below apply. [The deletions](deletions.md) have since been measured alone.

## Problem

In 0.1 (867ad61), one run at epsilon 1e-9 showed whether a patient with 1,500 rows was in a dataset: a median over her
pairs of visits took 195 ms against 23 ms. A short deadline or a cheap run queued behind showed her too. The same queue let
one researcher's costly runs, a paused worker or 300 approvals set everyone's wait.

## Candidates

An earlier simulation ruled out fixed pads, geometric grids and random delays: queued copies add up the patient's cost, and
runs at a tiny epsilon are almost free, so each fell within 256 runs. Two designs with a slot that only rises were built.
`python -m benchmarks.answer_time --rows 5e5` compares two hospitals, in 12 trials on a busy machine. An AUC of 0.5 is no leak.

| Design | Wait without her; with her; AUC | A probe behind six copies |
|---|---|---|
| No padding (`experiments/answer_time/no_padding.patch`) | 48 ms; 195 ms; 1.00 | 80 ms; 1,110 ms; 1.00 |
| The result is withheld, and the worker goes on (`free_worker_at_reply.patch`) | 12,034 ms; 12,034 ms; 0.50 | 30 ms; 30 ms; 0.51 |
| **The worker is occupied too** | 12,028 ms; 12,028 ms; 0.46 | 29 ms; 29 ms; 0.50 |

The second passes this probe only because long jobs leave workers idle. With a linear plan the replay below shows its leak.

The plan was to let cores work ahead of a virtual schedule. That was not built. A result cannot leave before its virtual
time anyway, and a batch that forms when a real worker becomes free reveals that time.

Padding counts from the reply's arrival less the scan's elapsed time. So planning, noise and the network need no margin, and
a wait for a core is hidden while the scan still fits its padded time.

| Choice | Reason |
|---|---|
| At most √(slot / first slot) parts | A patient is a larger share of a smaller part. With this limit the leak of all levels still has a finite sum. |
| A batch of n takes (n + 1) × slot − first slot | A lone run needs room for its worst parameters, and a batch averages them. A slot per batch size would multiply the leak. |
| The draw reads CPU time, and slots end with the budget year | A paused or throttled machine raises nothing. A slower processor does, until the year ends. Letting slots decay would leak at every new rise. |
| A job is hedged if it is incomplete, and repeated if its draw exceeds the CPU limit | "Has not replied" and "was interrupted" are sharp thresholds on the real time. |

`tests/simulation/timing_campaign.py` replays each trial's draws on the neighbouring dataset, and requires an equal schedule.
The likelihood-ratio test on the draws is then the best distinguisher. Its accuracy, with 400 trials each:

| Patient | Plain | Tuned | Queued | Overrun | Deadline | Hedge | Queued hedge |
|---|--:|--:|--:|--:|--:|--:|--:|
| Linear, 4,096 rows | 53% | 57% | 56% | 50% | 51% | 51% | 51% |
| Mean over pairs, 1,500 rows | 50% | 56% | 55% | 50% | 51% | 50% | 51% |
| Median over pairs, 1,500 rows | 50% | 57% | 56% | 50% | 51% | 50% | 51% |
| Mean over pairs, 4,096 rows | 50% | 94% | 89% | 54% | 56% | 54% | 59% |
| Median over pairs, 4,096 rows | 50% | 97% | 93% | 52% | 57% | 55% | 60% |

## Mistakes that the simulator found

- A later part of a split scan was sent the finished parts, and would have returned their sum in place of its own.
- Jobs of a slot complete in order, so all workers could wait behind a stuck job whose hedge needed one of them. The first
  fix let any finished job pass, and the replay showed that this leaks. Now the stuck job swaps places with its successor.
- A crashing worker, as the only idle one, took the same hedge thousands of times.

## Speed: Burst on one machine is slower than in 0.1

All figures are from 32 AMD EPYC cores. Ledgers were reconciled, and values were not recomputed. Three alternating starts,
before the last tuning step below:

| | 867ad61 | Padded |
|---|---|---|
| p99 of the first burst, traffic seed 0 | 2.3, 2.0, 2.0 s | 3.9, 3.7, 4.0 s |
| p99 of the second, seed 11 | 3.0, 2.9, 2.8 s | 4.5, 4.6, 4.6 s |
| Its CPU s: workers; owner replicas; gateways; clients | 91; 10; 2.5; 6 | 99; 19; 9; 9.4 |
| Overhead, one start: p99; one run | 0.79 s; 15 ms | 1.42 s; 33 ms |
| Private memory after the bursts: median node; all | 76 MB; 9.9 GB | 125 MB; 20.9 GB |

The burst is bound by CPU, and 140 CPU s take 4.4 s on 32 cores. Two thirds of the added CPU time is outside the workers.
The hub, consensus, TLS and the engine changed in the same hours, so **the deletions were not measured alone**. Without padding,
a first burst took 3.7 s, and a second 6.6 s with 174 CPU s in the workers, which was not explained. Padded time is 2.1 times
the scans' CPU time, and 3 times at a small hospital. On dedicated cores that divides a hospital's peak throughput.

Each row below is one burst at seed 11. Compare only within a group, since other code changed between them. The first
row of groups 2 to 4 followed the generation of the data, and is probably too slow.

| Group | Variant | p99, s | CPU s |
|---|---|--:|--:|
| 1 | No policy for contended cores, 7 workers per core; 3.5 | 6.2; 6.7 | 203; 193 |
| 2 | Contention from a scan's elapsed time, and one job per 0.6 s of backlog | 7.1 | 205 |
| | With time slices of 0.1 s | 6.9 | 193 |
| | One job per 1.5 s, and batches of 0.8 s | 6.9 | 189 |
| 3 | Contention from the kernel's wait for a core; results collected for 0.5 s | 6.6 | 210 |
| | With those time slices, one job per 2 s of backlog, and one per 4 s of age | 5.6 | 168 |
| 4 | Batches of 0.8 s that overtake by 0.4 s at most | 5.3 | 166 |
| | Without that limit | 5.2 | 133 |
| | With it, batches of 0.4 s, and results collected for 0.25 s | 4.7 | 155 |
| | And a researcher keeps arrival order up to all workers, not a quarter | 4.2 | 138 |
| | **And 4 workers per core, not 7**, for less memory | 4.3 | 139 |

The share was then set to three quarters, since with all workers a backlog never falls behind other researchers' runs.

Wrong guesses: that 0.1's contention policy and long time slices could go with the rest, so both are back; and that larger
batches would pay, although the oldest runs then end last. The tighter job limit of group 3 was not kept. When other programs
hold the cores, it made modelled waits 4.4 s, since the hospital yields to nobody.

A model of the busiest hospital on 24 or 15 dedicated cores found no better constants. Its p99 was 0.24 and 0.46 s; with jobs of
0.12 s, 0.20 and 0.50 s; with jobs of 0.35 s, 0.35 and 0.55 s; and with a batch that takes n × slot, 0.31 and 0.64 s.

Mixed, with the first row of group 3 and only 400 integrated requests, completed every ordinary run with a p99 of 8.8 s, against
5.5 s for Burst. None of its 12 costly runs was complete. 200 runs of 10,000 groups on 10 cores all completed within 3.3 s.

At 7a82130, after all tuning, seed 11 took 5.3, 4.4 and 4.1 s against 3.6, 2.9 and 3.0 s. Mixed with 1,000 requests took 7.8 s.
