# Scale: one hub, with gateways

## Problem

A burst's handshakes and signature checks alone cost the hub seconds of CPU, and every partial passes through its
log. The hub could be split into Raft groups by request id, or stay one group and shed stateless work.

## Decision

One group. Gateway processes terminate TLS and check signatures, and every replica serves calls, so the leader only
orders. A split hub is faster in Growth but not needed for it, and costs more CPU and a harder recovery
([Designs](#designs)).

## First measurements

[deployment-at-scale.md](deployment-at-scale.md#earlier-figures) has the waits. These are the hub replicas' CPU seconds in the 8 s from a burst's start, on the
609-machine deployment, whose idle owners keep pulling throughout:

| Hospitals read | Runs | Leader | Followers |
|--:|--:|--:|--:|
| 12 | 300 | 1.7 | 1.9, 2.6 |
| 40 | 1,000 | 3.2 | 2.5, 3.0 |
| 100 | 2,500 | 3.6 | 3.2, 3.8 |
| 200 | 5,000 | 9.0 | 8.6, 9.0 |

At 200 hospitals all three replicas are saturated, and the leader is no busier than its followers. So more replicas
would not help: each applies every answer. No election occurred in any burst.

The first burst at 200 hospitals took 15 s, and 1,563 of its 62,650 partials waited so long for escrow that they used
strict release. [The first burst](#the-first-burst) has the likely cause.

The plan was to try 200 hospitals on one machine first. That step was skipped, and the deployment was the first test
above 40. It was made up for below.

## The hub's cost

`python -m benchmarks.hub` puts real replicas and gateways under Growth's traffic, with scripted owners and clients:
5,000 runs and 62,650 answers, about 130 MB. It reproduced the deployment's saturation. Unless stated, the figures
from here on are from 6 cores of a shared machine, whose speed drifted by 30% between tables. The scripts share those
cores, and each replica has one gateway.

| Change | CPU s per replica | p99, s |
|---|--:|--:|
| None | 10.3 to 14.4 | 9.1 to 15.8 |
| Answers are appended in order of arrival, one statement per report. A closed run is one row. Sessions and delivering runs are in memory. | 4.7, 5.4 | 4.3, 4.5 |
| All the changes below as well | 3.2 to 3.7 | 1.9 to 2.6 |
| Those, without progress notices | 3.4 to 4.1 | 2.3 to 3.1 |
| Those, without the gateways' cache of request documents | 3.7 to 4.1 | 2.4 to 2.8 |
| At the end, alternately on a slower machine: before | 11.2, 10.1 | 9.9, 8.8 |
| At the end, alternately: after | 4.3, 4.3 | 3.3, 3.4 |

- **Storage.** An answer's key was its run's, so answers landed all over a table that was larger than the cache, and
  each split a page. Looking up a closed run read every one of its answers.
- **Duplicates.** A caller repeated any call at the next replica after 1 s. So a hub that was 1 s behind received
  its reports and submissions up to three times, and looking up closed runs for them was 19% of a replica's samples.
  A gateway now sends progress notices while its replica completes its own proposals. Applying other replicas' would
  not do: a replica that hears the leader but cannot reach it would keep its callers.
- Not measured alone: pulls are woken once per batch and need no SQL, and idle ones share a read barrier.

That is 70 µs per answer, runs included. A roofline of about 1.5 s counts passing 130 MB through TLS, the log, the
write-ahead log and the checkpoint. What is left is flat: a quarter is the log's and the checkpoint's threads, a third
is applying, and no function has a tenth. Over 40,000 runs a burst's cost went from 3.3 to 3.7 s to about 4.0 s,
which the machine's drift could explain. The indexes by run id and by researcher are still written at random.

## Designs

| Design | Busiest replica, CPU s | All replicas and gateways | p99, s |
|---|--:|--:|--:|
| Open connections, no gateways | 4.2 to 5.1 | 13 to 15 | 2.3 to 3.1 |
| Open connections, gateways | 3.4 to 3.9 | 13 to 14 | 1.9 to 2.6 |
| A new connection per run, no gateways | 9.2, 8.2 | 27, 24 | 8.5, 7.2 |
| A new connection per run, gateways | 4.4 to 6.0 | 27 to 32 | 7.2 to 9.6 |
| One group | 5.3, 4.9 | 20, 19 | 4.4, 4.0 |
| Two groups by request id | 3.0, 3.2 | 20, 20 | 1.8, 2.0 |
| Four groups | 2.0 | 30 | 0.7 |

Rows 1 and 2 were measured together, and so were rows 5 and 6. The others are minutes apart, and row 4 has two series.

- **No gateways** (`experiments/hub_without_gateways.patch`) saves a hop and up to a fifth of the CPU, but puts 4 s of
  handshakes on the thread that also runs consensus. With one gateway per replica and no spare core the waits are
  equal. Gateways can be added, and that thread cannot.
- **Split** (`--group INDEX COUNT` of `benchmarks.hub` in commit 867ad61). Groups are independent, so each was run alone on all 6 cores with its requests'
  runs and all 200 owners. Popular requests give the busiest of four groups 36% of the runs, and batches shrink. The
  owners' side was not built: each would hold one session, one pull and one receipt chain per group, and recovery
  after a restore would have to hear from all of them. One group is within Growth's target, so it stays. At 1,000
  hospitals it would need about 20 CPU s per replica, and a split into four or more.

## 200 hospitals on one machine

`benchmarks.burst --preset growth` with 5,000 rows and 25 runs per hospital, and three statistics. The last two rows
had all 32 cores, but not to themselves. CPU ms, as the mean of two bursts:

| Hospitals | Per partial: workers | Owner replicas | Hub replicas | Per run: gateways | Clients | p99, s |
|--:|--:|--:|--:|--:|--:|--:|
| 12 | 2.2 | 1.5 | 0.52 | 3.3 | 8.0 | 1.9, 1.6 |
| 40 | 2.4 | 2.4 | 0.42 | 4.2 | 8.4 | 9.6, 11.4 |
| 100 | 3.5 | 5.8 | 0.71 | 9.4 | 15.7 | 58, 58 |
| 200 | 2.1 | 2.4 | 0.24 | 6.5 | 13.6 | 21.5, 20.2 |
| 200, after the changes below | 2.0 | 2.7 | 0.29 | 5.7 | 12.1 | 27.0, 29.2 |

Nothing grows with the number of hospitals, except that each verifies every other's approval of a request. Three costs
grow with the *wait*, which is why 100 hospitals on 6 cores are the worst: idle nodes, polls, and repeated handshakes.
A paused replica and a backlog of handshakes look alike, so each client completed one with all three replicas.

| Change | Measured on | Before | After |
|---|---|--:|--:|
| A client drops the dials that lost, and a gateway skips a peer that has left. A slow run is polled at up to 4 s. | Gateways' CPU s, a new connection per run | 23.5, 18.6, 19.3 | 14.7, 18.6, 13.6 |
| A client whose own event loop lags delays its hedge | Gateways' and clients' CPU s, 3,000 runs at once on 12 hospitals (fewer were admitted) | 12 and 23 | 6.6 and 14 |

The last 200-hospital run was slower although it used the same CPU time. Other work on the machine and admission
control are both candidates, and were not separated. Its second burst had 15 refusals, so the limit below was raised.

At 6140a9f, with all 32 cores, 200 hospitals had a p99 of 13.4 and 12.2 s, with every run complete and none refused. Per
partial, workers used 2.1 ms, owner replicas 2.1 and hub replicas 0.24. A time limit ended that run before its final
verdict on the ledgers. On a second machine, whose host was overloaded, 12,
40 and 100 hospitals had 0.5, 3.0 to 3.8 and 10.3 to 11.7 s, and 200 had not finished a burst after 280 s.

## The first burst

No first burst was slower on one machine once planning had ended, and none used strict release. Two causes were seen:

- The old hub was bistable. The same burst took 9 s or 16 s, and 10 or 14 CPU s per replica, and the profile showed
  the duplicates. A report that is 3 s late fills the escrow allowance. Strict release then sends each answer twice,
  and each delivery read the whole run back from SQLite.
- The benchmark waited a fixed 4 s for owners to verify and plan 40 requests. On 6 cores that was 120 of a first
  burst's 165 CPU s. It now waits until the local workers are idle.

Which of them caused the 15 s on 609 machines is not known.

## What did not work

- A first power-loss test left two replicas unable to start. Their configuration files had been unpacked and never
  synced, so the power loss emptied them. The logs and snapshots, which the nodes sync, were intact.
- A second one hit the three replicas 0.8 s apart, so the burst ended before the quorum was lost. The recorded one
  freezes all three at one instant and then cuts their power.
- **A session for each hub node**, which gives it priority under Linux's autogroup scheduling, did not speed up
  admission on one machine. The hub only made smaller batches and used 40% more CPU.
- **Verifying partials in threads while the main thread opens them** took 2.1 to 2.6 ms for 12, against 1.9 in
  sequence. Of a client's 8.9 ms per run, 4.4 are signatures, HPKE and TLS.

## Related decisions

- [Refusing runs under overload](overload.md)
