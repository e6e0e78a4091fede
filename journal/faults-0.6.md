# Faults in the middle of Burst, in 0.6

## On separate machines

`benchmarks.steps faults` ran at commit 573900e8 on the 128 machines of [the time table](time-table-0.6-compiled.md), with tracing. Each figure is one burst of one start, and all had the same mix.
The fault hit the hub or the largest hospital. Without one, the p99 was 1.00 s twice. This commit precedes the changes to a new leader below.

| Fault | p99, s | Added | Target | What the runs waited for |
|---|--:|--:|--:|---|
| The hub's leader killed | 0.99 | 0 | 0.25 | |
| The hub's leader paused | 1.34 | 0.34 | 0.5 | |
| The hub's leader stopped for two thirds of the time | 1.10 | 0.10 | 0.1 | It handed over after 5.2 s. The target is 5. |
| A worker paused | 1.15 | 0.15 | 0.15 | |
| The hospital's leader killed | 1.69 | **0.69** | 0.25 | The election took 0.04 s, the session 0.11 s, and two pulls 0.2 s. Two replicas then scanned the backlog, in rounds of 3, 12, 39 and 127 runs. |
| The hospital's leader paused | 2.21 | **1.21** | 0.5 | The session was open after 0.43 s. The new leader had been restarted 13 s earlier, and was still preparing. |
| A follower stopped for nine tenths of the time | 1.75 | **0.75** | 0.15 | Its round took 2.1 s. |
| The hospital's leader stopped for two thirds of the time | 2.02 | **1.02** | 0.1 | It did not hand over in 12 s. |
| The hospital killed, and restarted after 1 s | 4.63 | **3.63** | 3 | Starting took 0.8 s, replaying the log 0.3 s, the session 0.1 s, and the backlog 2 s on new workers. |

The series ended before its two power losses, since a restarted node prepares for about 150 s. Cut-offs and slow disks were not measured.

## Without CPU time

Local timings were too noisy to find waits of tens of milliseconds. So the network simulation ran 100 runs in 1 s on one hospital, with 30 ms to the hub, scans of 10 ms and the production limit of a pull.
The table has the slowest run in each of eight seeds. Without a fault that is 0.17 to 0.28 s.

| After each change | Leader killed, s | Leader paused, s |
|---|---|---|
| None | 0.44 to 0.47 | 0.66 to 1.17 |
| A new leader discards its peers' statuses | 0.44 to 0.48 | 0.66 to 0.71 |
| It plans the statistics of the last 256 debits while it opens its session | 0.38 to 0.49 | 0.61 to 0.68 |
| It skips the exchange of network records if both sides are current | 0.33 to 0.44 | 0.56 to 0.62 |

- A follower that had served an import kept the statuses of that moment. As leader it sent a round to its paused predecessor, and hedged it only after 0.6 s.
- Without a plan, a run gets no early debit. And the runs that waited for one plan passed a lock one at a time, so the first round took two of them and the others waited for its end.
- The session's first reply now has the version of the hub's records. Any difference, or any doubt about either copy of the ledger, still causes the exchange.

The first trial showed runs that were offered up to 0.45 s late. That was the simulator's own pull limit of 1,000 bytes.

## Power losses

With small data on loopback, a power loss of 3 s gave a p99 of 5.8 s at the hub and 7.8 s at a hospital, against 0.23 s. Both were measured once, without bytecode, and the hospital also lost its compiled plans.
Two waits were then shortened. One later burst each gave 4.7 and 5.9 s, against 0.3 to 0.4 s, with bytecode and the plans kept, so the difference is not theirs alone.

| Wait | Before | Now |
|---|--:|--:|
| Each voter waits for a running voter that it may not know. That one now dials every 0.25 s and not every second, so the margin for its handshake has grown from 0.3 to 0.55 s. | 1.3 s | 0.8 s. **Reverted:** empty founders then elected a leader without committed entries during a partition of 1 s, which an existing test showed. |
| A hospital waits before its next session. It now does so only if the last one was that short. | 0.2 s | 0 |

## The missing handover

That leader had had tasks ever since its restart, so it had probably never timed the fixed work without a scan. It then reported a CPU time of 0, against its followers' 6 ms.
Under the same stops, 100 local samples were blocked for 0 to 40 ms. About half of such rounds are wins, and about every tenth is a defeat, which ends the contest.
Each replica now times the work once at its start. The cause was inferred from the code and the logs, and the fix has not been measured on separate machines.

## What stands in the way

- **The backlog.** The largest hospital is the bottleneck without a fault too. A failover takes a third of its workers and 0.3 s of their time, and a new leader has no measured costs.
- **New workers.** In a profile, 80% of a new worker's first tasks was emitting IR, only to find the cached object file. That is 0.29 s for 20 statistics, in each worker. A kernel refers to its compilers and its snapshot, so it cannot be stored as it is.

## Tiles after a power loss

Every replica derived all segments in the same order. With 150 million rows on three machines of 8 cores, 344 of 500 runs then missed their deadline of 30 s. The machines' CPU samples and the trace show these phases:

| Seconds after the loss | Phase |
|---|---|
| 0 to 4.7 | The outage and the start of the nodes |
| About 4 to 5 | Hashing the snapshot |
| 5 to 15 | Eight derivations, which took about 5 s, and their padding at level 3. The cores were idle for half of it. |
| 15 to 29 | Further derivations, for which the first rounds waited. The next rounds waited again, probably because the first had derived only their own columns. |

Planning, mapping and filtered layouts were not visible beside these. Three rules now leave one derivation before the first answer, for up to about 22 segments on such machines:

- While all live replicas are cold, they divide the segments as they do when memory is short. Each stored selection starts with its replica's range, so that range is derived before there is a leader.
- A cold node that derives a segment for a run derives all its selected columns. It postpones other replicas' segments until 1 s without a round, by at most 10 s.
- Runs wait up to 3 s for a replica that is still starting. A round for its segments would hold another replica for a further derivation.

Whether a node is cold follows from its stored selection, the kept chunks' names and padded times. The padding is unchanged.

| Not built | Why |
|---|---|
| Lower levels of padding that expire, or separate levels for filtered layouts | Each allows more late loads in a year. Level 3 also fits derivations that really take 5 s. |
| Division while only some replicas are cold | Every run would wait for the cold one, where a hedge now moves it to a warm one. |
| Division at a first load or for a new column | A leader would have to know, before it selects them, which chunks its replicas lack. |

On loopback, with 20 million rows in three segments, one worker for each node and three cores of a saturated machine, `benchmarks.burst --fault power-loss` gave a p99 of 43.7 s before and 15.3 s after.
Each is one burst of 40 runs, and the machine's load was higher for the first. With three workers for each node, where no node is cold, it gave 20.6 and 19.2 s.

The phases above suggest about 17 s at full size, where the target is 9 s. That has not been measured. The padded derivation alone takes 10 s.

## A fit whose client is silent

The hub holds a fit's unpaid rounds for 15 s. It cannot tell a client that is cut off from one that has ended, so any limit fails some fit, and no limit blocks the budget for good.

| Option | Why not |
|---|---|
| An hour | A researcher who interrupts a fit would block that budget for an hour, also for her own next run. |
| A hold lapses only once another run has waited 15 s for it | It only moves the same 15 s, and lets ended fits accumulate. |

So the limit and its expected failure stay.
