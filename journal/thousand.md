# Thousand on 0.6

## The question

Thousand is 25,000 runs of 12 among 1,000 hospitals within 2 s. It needs about 150 CPU s of gateways and as many of load generators, so one machine of 32 cores shows only its own limit.
On separate machines, what is its p99 on the hub alone, at which rate is the knee, and which process is full there?

**The p99 is 14 s at best, and 21 s on busy hosts, against a target of 3 s. The knee is below 1,500 runs a second.** The replicas' threads are full, and the gateways would be next.
Before the changes below, the hub did not finish within the deadline of 30 s.

## Method

The hub had eight virtual machines with 8 cores, three of them voters. Ten to twelve such machines ran `benchmarks.hub --preset thousand --new-connections --all-hospitals-share 0 --statistics 'count_*'`.
So 85% of the runs had 12 hospitals and the others 3, and none had all. The scripted owners send no queries and verify nothing. Each figure is the worst load machine's p99 in one burst.
**The hosts withheld up to a third of a machine's CPU time, and each group of rows had other machines. So only large differences count, and no change was measured by itself.** Some starts had a sampling profiler.

| Version | Runs | p99, s | Most CPU time withheld from a hub machine | Replicas' CPU s |
|---|--:|---|--:|---|
| Before | 25,000 | Runs were late | 4% | 31 to 34 in the first 35 s |
| Before | 6,000 | 5.5, 4.4 | 1% | 4.0 to 5.4 |
| The first four changes, and 2 reports per owner; gateways at niceness 5 | 25,000 | **14.0** | 2% | 9 to 14, and the leader 16 |
| With rows written later; 7 reports per owner | 25,000 | Runs were late | 12% | 34 to 46 |
| The same with 2 reports | 25,000 | 29.7, and a few were refused | Not recorded; 28% from a load machine | |
| With tolerated pauses; 7 reports | 25,000 | Runs were late | 14% | 25 to 35 |
| All changes | 25,000 | **21.3** | 30% | From 7.3 on quiet hosts to 21 |
| All, on kept connections | 25,000 | 21.1 | 30% | 15 to 21 |
| All | 6,000 | 4.3, 3.8 | Not recorded | |
| All | 3,000 | 2.8, 3.5 | Not recorded | |

## Why it collapsed

A backlog made more work, which made a longer backlog.

| Loop | Evidence | Change |
|---|---|---|
| Every admission looked late, so all replicas exchanged all deadlines, and each correction made owners read their inbox again. | 5 to 10% of each replica | The exchange waits for up to a third of the deadline, and in a large backlog only the leader answers. |
| A checkpoint began after each second of applying, and wrote the open runs. | 12% of the thread | A burst postpones it eightfold. |
| Repeated and overtaking reports left items to erase, with two queries each. Each maintenance pass listed all of them. | 10% | They are erased together, and passes slow down with their number. |
| Receipts without an envelope entered the log, and each replica decoded each budget. | About 4 kB per run, by calculation | They join their batch's blob, and gateways compute the limit. |
| A gateway withheld health checks after a pause of 0.1 s, so callers repeated their calls elsewhere. | Inferred from the repetitions | It tolerates up to 3 s, by the number of open runs. This did not end the collapse. |
| **A chunk that awaited its commit for 3 s looked orphaned.** The store then committed a new incarnation, which voided every chunk in flight and left new orphans. | Counters on one starved machine: from the first fence on, two fences a second, and about half of all reports were refused | In a burst a chunk is an orphan only after 30 passes. |
| A slow hub got as many reports as a fast one. | Each costs every replica about 60 µs | An owner keeps at most two outstanding. |

The scripted owners also repeated a refused report every 2 ms, which real ones do not. They now wait for the previous reply. So part of the collapse was the benchmark's.

The rows of the last 2,048 runs and of 512 receipts are now written later and in groups, and closures share the feed's next message. Both were meant for Burst, whose leader spent an eighth of its samples in SQLite.
**No gain in Burst was shown:** on the hub alone, old and new had p99s of 0.56 to 0.67 and 0.54 to 0.66 s on one set of busy hosts, and 0.49 to 0.77 and 0.45 to 0.74 s on another. Quiet hosts gave 0.19 to 0.23 s.

## What stands in the way

These are the shares of the leader's samples in the start of 14 s, at 0.62 ms per run.

| Part | Share |
|---|--:|
| Sending 3.7 kB of log per run, by calculation, to seven replicas | 16% |
| Reports and their answers | 14% |
| SQLite's rows, pages and checkpoints | 15% |
| Admissions, with admission control | 10% |
| The event loop's reads and writes | 7% |
| The log's thread | 5% |
| Decoding; the feed; signing; deadlines | 4%; 3%; 3%; 2% |

- **Arrays were not built.** They would replace the apply, which is 37% here. Even at no cost that leaves about 9 s, and recovery and the checkers would need a second form of a run. `benchmarks.hub_thread` shows 0.16 ms on an idle machine,
  a quarter of the real cost, because it has no followers, no sockets, warm caches and a core of its own. The prototype's 0.04 ms was measured on one machine too.
- **Gateways used about 7 ms per run,** or 180 CPU s, which is over 3 s on the cores that replicas and tunnels leave. Part of that is keepalives, which a shorter wait would save.
- **The slowest machine decides.** Each serves an eighth of the owners, so it has a part in four of five runs, and its replica must apply all runs first. Replicas on quiet hosts needed 7 s in the start that took 21 s.

So 3 s needs a replica that does not see most runs, which means shards by run, and cheaper gateways as well. Thousand with real hospital nodes was not run, since it cannot be faster.

## Wrong guesses

- **"The replica needs priority over its gateways."** With niceness 5 and `SCHED_BATCH` for them, Burst's p99 was 0.21 to 0.25 s, against 0.18 to 0.23 s just before.
- **"Fewer gateways, longer periods or spread owners relieve the leader's machine."** Four gateways, a period four times as long, and owners on all machines were each within the noise or worse, on busy hosts.
- **"Tolerating pauses ends the collapse."** It was the orphans' loop that the counters showed. The profile had only its erasures.

## The hub alone in release 0.6

`python -m benchmarks.hub --preset burst|thousand --new-connections` loads the hub alone, with scripted owners whose reports take 30 ms. `--trace` adds the steps inside the hub, and
`python -m benchmarks.hub_path` has real hospitals behind a delaying proxy. The machines below were virtual ones with 8 cores, of which three voted. Each figure is the worst load machine's p99 in one burst.

| Hospitals, runs of up to 12 | Machines | p99, s |
|---|--:|---|
| 40, 500 in 1 s | 3 | 0.19 to 0.23, and up to 0.74 on busy hosts |
| 1,000, 6,000 in 2 s | 8 | 3.8 and 4.3 |
| 1,000, 25,000 in 2 s | 8 | 14, and 21 on busy hosts; the target is 3 |

Every replica applies every run on one thread, which takes 0.3 to 0.7 ms, so further machines add only gateways. A much slower machine can make runs of the last row late. A run waits for five of the hub's syncs, and takes about 12 kB once archived.
The [journal](thousand.md) has the profiles. `python -m benchmarks.hub_thread` measures that thread alone, and `python -m benchmarks.hub_resources` the memory for unread results.

`python -m benchmarks.hub_history` stores a year of 1.8 million runs and 110,000 requests, which is 4.2 GB of state. These figures are from one machine.

| Case | Time |
|---|---|
| A list of requests or runs | 4 to 120 ms |
| The hub's part of an approval preview | 0.5 s |
| A restart from the page cache | 3 s |
| From an empty disk until the replica votes | 19 s; a link of 1 Gbit/s needs 34 s for the state |
| From then until it has a year's 36 GB of archives | About 7 minutes, extrapolated from 85 MB/s |
