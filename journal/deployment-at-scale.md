# Measuring on separate machines

## Problem

One machine cannot show a real partition, a real power loss, a lost machine or a skewed clock, and the history checker had
never run under them in the middle of Burst. The figures for separate machines also predated the changes to the engine,
the workers and the hub. There were 125 core-hours for all of it, start-up included: 19 minutes of the earlier Burst
deployment, or 7 of the earlier Growth deployment.

## Decision

| Option | Cost | Chosen |
|---|---|---|
| Burst on 393 cores, as before | 6.6 core-hours a minute | No: its p99 was a third of the target |
| Burst on 218 cores, sized by each hospital's scan time | 3.6 core-hours a minute | Yes. It took 69 core-hours. |
| Growth on 609 machines | About the whole allowance | No |
| Growth on Burst's machines, which saves a start-up | One core would hold several nodes, and three copies of the data would fill the memory | No |
| Growth on 43 machines of 8 cores | 32 core-hours | Yes |

Rehearsals took 6 core-hours, and the total was 107. `docs/performance.md` has the resulting tables, for commit 6140a9f.

## Method

- Each machine generated its own snapshots from the seed, which took at most 51 s for Burst.
- A leader was killed 0.5 s into a burst. For the power loss, the busiest hospital's three nodes were stopped 0.2 s into
  a burst, lost power, and were started 1.4 s later without their witnesses.
- In Growth, the three replicas of a hospital shared one machine and one hard-linked snapshot, so their consensus
  traffic was local. The 18 hospitals of 90 million rows or more had their replicas on three machines. Nodes had 1, 2
  or 4 workers by their row count, and a machine had 13 to 19 nodes.
- The four load machines met at a barrier before and after each burst (`--barrier`). They used to need fixed start
  times, and slept for a whole deadline before they read the ledgers.
- Two small wrappers kept the list of integrated requests between calls of `steps load`, and ended `tests.faults load`
  once every node was healthy again. The second used 7 recorder processes and left the check for later.
- Every benchmark burst was reconciled with the ledgers. Values were compared with exact ones, without a discrepancy:

| Deployment | Partials |
|---|---|
| Burst, the first seven bursts | All 39,284 of 39 hospitals, 78 of them also with DuckDB. The busiest hospital's check was interrupted. |
| Burst, after the histories | Each hospital's last 5,000 debits at most, and the busiest one's last 3,000: 170,130 |
| Growth | The last 100 debits of each hospital, on each of its machines: 23,600 |

## The histories

Bursts were 6 s apart, and the 4th of every 5 had a deadline of 3 s. Twenty hospitals went through the tap, and the others
connected directly, so that their links to the hub could be cut. Each disk that is called slow was limited to 100
operations per second. Clocks were stepped 2 s before the first burst and stayed skewed through both histories.

| History | Burst | Fault | p50, p99, s |
|--:|--:|---|---|
| 1 | 1, 2 | Slow disks: one replica of every group, and all of the busiest hospital. Those of the busiest hospital stay slow until the 3rd burst, and the others until the 6th or 7th. | 0.7, 1.0 |
| 1 | 3 | The busiest hospital loses power | 5.5, 8.0 |
| 1 | 5 | One replica of each other hospital loses power for 6 s, so that the majority includes a slow disk | 2.0, 2.5 |
| 1 | 7 | The whole hub loses power | 3.8, 4.5 |
| 1 | 9, 10 | All 120 hospital machines lose power. With the 3 s deadline, 269 runs get no partial. | 3.0, 6.8; 4.3, 5.2 |
| 1 | 11 to 24 | A hub machine is destroyed, and from the 12th burst a hospital's too | 0.7 to 1.2, 1.7 to 2.0 |
| 1 | 25 to 29 | Both replacements are running, and catch up | 0.7 to 0.9, 1.0 to 1.3 |
| 2 | 1 | None | 0.7, 1.0 |
| 2 | 2 | The first replica of every group is cut off | 1.9, 2.7 |
| 2 | 3 | What the second replicas send is lost | 3.2, 4.1 |
| 2 | 4 | What is sent to the third replicas is lost. With the 3 s deadline, 369 partials are excluded. | 4.0, 5.1 |
| 2 | 5 | The two largest hospitals are cut off | 13.1, 14.5 |
| 2 | 6 | What the hub sends to the hospitals is lost | 8.0, 8.7 |
| 2 | 7 | The network heals | 2.6, 3.3 |

Each partition replaced the previous one, so the 5th burst waited through two. The checker found no violation and no
stall. The final ledgers had 274,688 settled debits, 12,217 of them strict, and 404 voided ones. The tap saw 129,235
claims, of which 1,113 were repeats.

## Findings

- **Admission control refused a burst that fitted.** A rehearsal with 200 small hospitals had 882 of 5,000 runs
  refused. [scale.md](scale.md#overload) has the cause and the change. The final rule refused none in Growth.
- **A hub machine that is gone silently costs about 0.8 s of p99** for as long as it is gone. The median is unchanged.
  The likely cause is that a new client tries it first and waits for its hedge. Killing the hub leader's process did not
  raise the p99.
- **A moving partition costs seconds.** When each partition cuts off another third of all replicas, the p99 is 2.7 to
  5.1 s. Elections, and TCP's backoff on the links that have just healed, were not separated.
- An empty hub replica caught up in 20 s, under load. An empty hospital replica was a
  follower after 1 s, and had its 46 million rows after 50 s.
- The median was 0.76 s after the histories, against 0.5 s before. By then the ledgers held 275,000 debits, the leaders
  had moved, and half of the hospitals had restarted 25 s earlier. The cause was not isolated.
- In Growth, each hub replica used 1.0 to 1.6 cores until the burst ended, while the median hospital machine was
  about half idle from the third second on. The busiest hospital machine was saturated too, so the two limits were not
  separated. Admission alone had a p99 of 2.7 to 4.5 s.
- The first Growth burst took 5.1 s, with no strict release. It began 23 s after the last integration, when the workers
  had just become idle.

## What went wrong

- The first pause test missed its start time by 0.2 s, so its burst was never sent, but the hospital was paused anyway.
  The first history then waited for that hospital, and its partitions passed before any burst. That is why there is a
  second history, and why the pause was measured last, with the clocks and the caps reset.
- Each deployment was started only once, so the spread between starts is unknown.

## Earlier figures

These predate the last changes to the engine, the workers and the hub. Burst ran on 124 machines with 393 cores.

| Burst | p99 |
|---|---|
| No fault; the first is after start-up | 0.78, 0.71, 0.64, 0.54 s |
| The busiest hospital's leader killed | 1.01 s, all complete |
| The hub's leader killed | 0.67 s, all complete |
| The busiest hospital paused for 3 minutes | 0.60 s for other runs. 333 name it and are not charged; their maximum is 30.5 s. |
| The busiest hospital loses power with 399 runs queued | 16.8 s, all complete, one debit each |

Growth ran on 609 machines with 993 cores, one per node. Each p99 is the worst of six load machines.

| Hospitals | Runs in 2 s | p99 | Bottleneck |
|--:|--:|---|---|
| 12 | 300 | 0.58, 0.51 s | None saturated: seven round trips, and the slowest scan |
| 40 | 1,000 | 1.5, 0.94 s | Not the hub, whose replicas used 3 CPU s; probably the largest hospitals' workers |
| 100 | 2,500 | 2.2, 1.7 s | The hub's replicas approached saturation, at 3.6 CPU s |
| 200 | 5,000 | 7.0, 6.2, 8.6 s; 15.0 s for the first burst after start-up | The hub's replicas, at 9 CPU s each |
