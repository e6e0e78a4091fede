# Spreading hospitals over the gateways

## Problem

In [Burst on separate machines](time-table-0.6-compiled.md), a typical run waited 46 ms for its receipt after its scan, although an early debit should have overlapped both.
By hospital, the trace showed two classes. The medians are of the second burst, in ms.

| Hospitals | Admission to pull | Report: to the blob; to the commit; in all | Hold to envelope, at small hospitals |
|---|--:|--:|--:|
| 26 on one gateway process | 22 to 33 | 30; 38; 100 to 125 | 62 to 99 |
| 14 on three others of the same machine | 14 to 26 | 9; 18; 58 to 79 | 17 to 37 |

All hospitals move to the hub's leader, whose seven gateways share one listener. The kernel wakes them in a fixed order, and hospitals connect while the hub is idle, so the first gateway accepted most of them.
In the burst it was the only busy one. [An earlier entry](run-latency.md#not-built) saw the imbalance, and put its cost at 2 ms from medians over each run's first report. Those come from the idle gateways.

## Decision

A node that dials the hub names `riverbend-node` in its ClientHello. The gateway that accepts such a connection passes its descriptor and those first bytes to each gateway in turn, over a datagram socket pair.
It takes back whatever is still queued after 20 ms, so a paused or dead gateway swallows nothing. The name is not authenticated, and chooses nothing but the process. A client's connection costs one more substring search.

Standby connections and those between blob stores take turns too, so the hospitals that pull are spread at random and not evenly.

| Rejected by argument | Why |
|---|---|
| `SO_REUSEPORT` | A paused gateway would swallow its share of all connections. |
| A gateway with many hospitals accepts 2 ms late | The few others would then get every client. |
| Gateways take turns by the clock | Each connection would wake all of them twice. |

## Gain

Commit 573900e8 ran the same three bursts on other machines of the same sizes, with faster scans too. Every hospital's median report took 46 to 71 ms, and the second class was gone.
At the hospitals with under 100 runs, an envelope left 13 to 39 ms after its hold.

## The window was not the cause

In simulated time, with 400 runs in a second at a mean epsilon of 0.0125, syncs of 6 ms and the default window, the p50 and p99 were these, in ms:

| Scans | As it is | Sent and unsent debits share two windows |
|---|---|---|
| Up to 20 ms | 194, 227 | 194, 227 |
| Up to 60 ms | 216, 258 | 216, 267 |
| 20 to 180 ms | 289, 373 | 283, 374 |

Sharing would keep the worst case of a fault and raise the usual one, so it was not built. `experiments.run_phases` had run with twice the default window since the least window was introduced.
