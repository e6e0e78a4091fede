# Failover from a silent machine

## Problem

In 0.1 a paused leader added 1.2 to 1.4 s to Burst's p99, and a silent hub machine 0.8 s for as long as it was gone. Both were
timeouts of about a second. They were long because a busy event loop is as silent as a stopped process.

## Options

| Option | Outcome |
|---|---|
| Divide the timers by four | A prototype stalled commits for 0.23 s instead of 0.9 s. But any event loop iteration of 0.25 s then deposes the leader. |
| **Probes that a thread of the leader answers** | The same speed, and a busy leader keeps its 0.8 s |
| Shorter hedge delays in clients | A wait for a result is silent by design, so every wait would be repeated |
| **Pings while calls are outstanding** | Independent of the call. A gateway answers only while its replica commits. |
| Dial a second address after 0.1 s | A third of the clients lose 0.1 s |
| **Dial two at once** | Nobody waits, and [the revocation list](revocation-list.md) needs the second connection anyway |

Followers also stay connected to the hub, and a snapshot is hashed once per boot instead of at each start.

## Measured

Burst with the example statistics and traffic seed 11 at commit 62726ea, on 125 virtual machines with 400 AMD EPYC cores and 30 ms
between sites. Traffic passes through tunnels, and processors differ by up to a factor of two. Each figure is one burst of one start.
Every run was complete and reconciled, and the last 300 debits of each hospital were checked against exact values.

| Fault, 0.5 s into the burst | New leader after, s | p99, s |
|---|--:|---|
| None | | 1.06, 0.90, 0.97, 0.92 |
| The hub's leader killed; paused | 0.05; 0.28 | 0.73; 1.10 |
| A hub follower paused before the burst; a hub machine partitioned before it | | 1.09; 1.29, 0.95 |
| The busiest hospital's leader killed; paused | 0.05; 0.31 | 2.17; 2.05 |
| One of its workers paused; one replica ten times slower | | 0.93; 1.63 |
| All its replicas killed, and restarted after 1 s | 2.1 | 4.14 |

We expected detection to dominate for hospitals too. It does not: a killed leader costs as much as a paused one. The busiest
hospital's 24 workers are saturated by padded scans, and losing a third of them moves its last answer to 2.4 s. Some early runs
are among the last.

No other group had an election. Nor had any of 13 groups on 3 saturated cores, during three bursts of 10 to 15 s each.

## A leader that has lost only the hub

It used to compare its link with its peers' once a second, four times, and p99 was 4.5 s. Now the first overdue attempt at a call starts
the comparison, so it costs nothing while the hub answers. Each probe passes a read barrier. The leader tries once more after a peer has
succeeded, and for longer after an outage of the hub, when a follower may only have reconnected sooner.

With 500 equal runs in 1 s on 3 hospitals of 3,000 rows and dropped packets, p99 was 0.63, 0.62 and 0.69 s, against 0.24 and 0.31 s without a fault.
A leader that was cut off from everyone gave 0.97, 1.50 and 2.77 s in a hospital, and 0.93, 2.06 and 4.06 s in the hub. Both miss the target of 0.5 s more.

## Small data on a busy machine

`python -m benchmarks.burst --rows 40000 --hospitals 4 --researchers 20 --runs 100 --statistics 'count_*' --bursts 3 --traffic-seed 11 11
--load-processes 1 --fault-duration 2 --fault KIND` ran on 8 shared cores at a load average of 57 to 75. Every answer was checked.

| Fault | p99 of three bursts, s |
|---|---|
| None, before and between the others | 0.61, 0.56, 0.49; 1.20, 0.57, 0.71 |
| A hospital's leader killed; paused | 0.71, 0.66, 0.87; 2.08, 1.55, 1.53 |
| The hub's leader killed; paused | 0.49, 0.42, 1.39; 0.86, 2.72, 3.48 |
| A hub machine silently gone | 0.91, 0.51, 1.65 |
| A worker paused; a replica ten times slower | 0.84, 0.85, 0.76; 0.46, 0.49, 0.84 |

Paused leaders miss their target, and the other medians are within 0.35 s of no fault. The likely cause is the extension of the election
timeouts, which follows the worst recent delay and takes many seconds to decay. We did not confirm that or try to shorten it,
since it prevents elections on an oversubscribed machine, and this noise would hide the result.

## Costs and mistakes

With 12 hospitals and 400 runs on 5 saturated cores, gateways and clients used 10.4 CPU s per burst, 8.7 without pings, and 6.0
without the second connection as well. Pings were then made to back off faster, and a third handshake now waits 4 s, because two
slow replicas of three mean overload. Fetching the list over plain TCP would save the second handshake. It was not built, since
it would be the only unauthenticated service.

At first each new call postponed the deadline of the outstanding ping, which would hide a paused replica from a busy owner.

A replica took its own pause for load, and extended its timeouts by 4 s. A leader that was paused 3 s later was then not replaced
within 2 s. An isolated long stall now extends nothing, and a second one within 5 s counts as load.

## The checker on separate machines

At commit a811980, `load --bursts --burst-interval 5 --seconds 190` ran on the [125 machines of Burst](earlier-figures.md#one-machine-per-node), with a tap on 20
hospitals. The checker found no violation in 33 bursts, 17,513 runs and 204,723 settled debits, under these faults in turn:

| Fault | Targets |
|---|---|
| A partition of 6 s | One replica of every group, in both directions and in each one; the hub's packets to the untapped hospitals |
| Power loss | The busiest hospital; the whole hub; all hospitals |
| A full disk | A hub machine, and one of the busiest hospital |
| A machine destroyed, and replaced by an empty one | The hub |
| A fourth voter added | The hub |

## The timeouts in release 0.6

| Quantity | Value |
|---|---|
| Heartbeat interval | 0.25 s. An idle follower answers every other one. |
| A voter that has got nothing else gets a keepalive after | 0.085 s |
| A leader whose process or machine is silent is replaced after | 0.12 to 0.21 s: a follower probes it after 0.1 s of silence, and waits 0.11 s |
| A leader that answers probes but sends no heartbeat is replaced after | 0.8 to 1.0 s |
| First campaign after the leader's connection closes | 5 ms, plus 20 ms per member of lower name |
| A leader without a reachable majority steps down after | 1.2 s |
| Extension of these timeouts under load | 3 times the worst recent delay of a timer, keepalive or probe, at most 4 s, halving every 5 s |
| A connection that does not answer a ping is dialed again after | 5 to 6 s, plus 1 s per MiB queued. A used connection is pinged each second, unless heartbeats show that it delivers. |

Time during which the process itself did not run is not counted, and one isolated stall of over 1.2 s extends no timeout.
A leader answers probes in a thread of its own, so a
busy event loop does not look like a failure. Heartbeats have their own connection. A leader that is stopped with SIGTERM
transfers leadership first.

Slow disks cause no election, because the log is synced in another thread. During an election, the timeout counts from the
sync of a replica's vote, and late votes still count.

A replica accepts only node certificates of its own group, and takes the sender's name from the certificate.
