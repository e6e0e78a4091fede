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

Rehearsals took 6 core-hours, and the total was 107. The resulting tables, for commit 6140a9f, are
[below](#burst-and-growth-at-commit-6140a9f). [A part of Burst](#a-part-of-burst-at-commit-95b44d3) was measured again later.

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

## Burst and Growth at commit 6140a9f

`python -m benchmarks.steps`, with a round trip of 30 ms between the hub, the hospitals and the researchers. The machines
are virtual, with AMD EPYC cores and 4 GiB per core. Traffic passes through tunnels that use those cores, and the
processors differ by up to a factor of two. Each figure is one burst, and each table is from one start.

Burst ran on 124 machines with 218 cores: 1 to 6 for a hospital's node, by its row count, 4 for a hub node, and 8 for the
researchers. An fsync took about 2 ms.

| Burst | p99 | Target |
|---|---|---|
| No fault; the first is after start-up | 0.91, 0.83, 0.86, 0.73 s (p50 0.5 to 0.6 s) | 2 s |
| No fault, after the two histories below | 1.07 s | 2 s |
| The busiest hospital's leader killed | 1.26 s, all complete | At most 1 s more |
| The hub's leader killed | 0.80 s, all complete | At most 1 s more |
| The busiest hospital paused for 3 minutes | 0.94 s for other runs. 421 name it and are not charged; their maximum is 30.3 s. | 31 s |
| The busiest hospital loses power in a burst of which 417 runs read it | 7.3 s, all complete, one debit each | One debit and one value per run |

**Histories.** `python -m tests.faults load --bursts` recorded 36 bursts on that deployment, 6 s apart, with a tap on 20
hospitals. The checker found no violation in their 18,000 runs and 209,703 partials. Every hospital's clock was off by up
to an hour, and the hub's by up to 10 minutes, except on replaced machines. Each other fault began with a burst or during
one. The waits include the tap's further hop.

| Fault | Worst p99 |
|---|--:|
| None but the clocks | 1.0 s |
| One replica of every group cut off, in both directions or in either one | 5.1 s |
| The two largest hospitals cut off for 6 s, and then the hub's packets to the hospitals lost for 6 s | 14.5 s |
| One replica of every group on a slow disk; then another one of 39 hospitals loses power | 2.5 s |
| Power loss, with unsynced writes dropped, of the busiest hospital, of the whole hub, and of all hospitals at once | 8.0, 4.5, 6.8 s |
| A hub machine and a hospital's machine destroyed, and replaced by empty ones | 2.0 s |

**Growth** ran on 43 machines of 8 cores, so **not** on one machine per node: the 600 hospital nodes shared 36, each hub
node had its own, and 4 ran the researchers. The smaller rows read only that many of the 200 hospitals
(`--active-hospitals`). Each p99 is the worst of the four load machines, and every run was complete. CPU seconds cover the
4 to 7 s from a burst's start, and include the idle nodes.

| Hospitals | Runs in 2 s | p99 | CPU s: workers | Owner replicas | Busiest hub replica | Gateways | Clients | Bottleneck |
|--:|--:|---|--:|--:|--:|--:|--:|---|
| 12 | 300 | 0.51, 0.70 s | 31 | 28 | 1.3 | 2 | 5 | Round trips, and the largest hospital's scans |
| 40 | 1,000 | 0.78, 0.90 s | 129 | 42 | 2.1 | 6 | 13 | The largest hospitals' workers |
| 100 | 2,500 | 1.7, 1.8 s | 392 | 73 | 3.0 | 11 | 31 | Those workers; the hub's replicas approach saturation |
| 200 | 5,000 | 5.1 s after start-up; 3.4, 4.7, 4.1 s (target: 10 s) | 797 | 158 | 7.3 | 23 | 59 | The hub's replicas, and the busiest hospital machine |

**At 1,000 hospitals** and 25,000 runs, each hub replica would need at least 30 CPU s, mostly on one thread. More replicas
do not help, since each applies every answer. The hub would have to be split into four or more groups by request id. A
request is limited to 1,000 datasets.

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
  refused. [scale.md](overload.md) has the cause and the change. The final rule refused none in Growth.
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

## A part of Burst at commit 95b44d3

The engine had changed again, and the dispatcher's limit under contention, the batching of admissions and the hub followers'
commit subscriptions had never run with real delays. There were 20 core-hours, and 10.5 were used, 0.15 of them in a
rehearsal. [Performance](earlier-figures.md#one-machine-per-node) has the figures.

| Option | Rows per hospital core in a burst | Chosen |
|---|---|---|
| Full Burst, on 218 cores | 1.7 billion | No: 20 core-hours are 5.5 minutes of it, start-up included |
| 12 hospitals, and 150 runs that read nearly all of them | 0.8 billion | Only for comparison. The largest hospital gets a third of its load, and the p99 was 0.4 s. |
| 12 hospitals, and Burst's 500 runs without the other 28 | 1.7 billion | Yes. Each hospital gets its own load, and the hub 96% of the admissions. |

- The hospitals were the 1st, 7th, 10th, 13th, 16th, 19th, 22nd, 25th, 28th, 31st, 35th and 40th largest of Burst. A node had
  one core per 28 million rows, rounded up. Generating the snapshots took at most 41 s.
- A wrapper replaced `plan_burst`: it planned over all 40 row counts, removed the absent datasets, and dropped the runs that
  had none left. It also kept the list of integrated requests between calls of `steps load`.
- No regression showed: the p99 without faults was 0.54 to 0.68 s, against 0.73 to 1.07 s. That does not measure a gain, since
  the hub and the clients had 29% of the partials. Whether the dispatcher's limit ever applied was not recorded.
- Admission took 0.17 to 0.24 s at the median, nearly half of the wait. No release was strict, and no node logged a warning.
- The power loss came between 0.4 and 1.2 s into its burst, of which 411 runs read that hospital. The hospital had a leader at
  2.9 s and a hub session at 3.2 s. The rest of the 6.1 s was not broken down.
- The first partition took effect between 0.4 and 1.5 s into its burst, and the second within 0.2 s of its burst's start. All runs
  ended before the network healed. The p99 of admission alone was 1.2 to 1.3 s.
- Not repeated: Growth, the history checker, the paused hospital, clock skew, slow disks and lost machines.

## Earlier figures

These predate commit 6140a9f and its changes to the engine, the workers and the hub. Burst ran on 124 machines with 393 cores.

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

## Checking what hospitals send in another deployment

To check what hospitals send as well, run the tap on the same machine before the nodes start, and set
`proxy = "http://NODE@HOST:PORT"` in each hospital node's configuration. The tap decrypts with the keys in the
cluster's directory.

```
.venv/bin/python -m tests.faults tap --cluster net --listen HOST:PORT --history tap.jsonl
.venv/bin/python -m tests.faults check clients.jsonl tap.jsonl
```

`load` and `check` print counts and violations, and exit with status 1 on a violation or a stall.
