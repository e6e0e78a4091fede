# What a hospital spends per second of a burst

## Problem

Hospitals' replicas took 77 to 96 CPU s in a full Burst, against 41 in release 0.2. Earlier work had looked for that cost per partial.
But one commit gave very different figures on nearly empty hospitals, depending only on how long the burst lasted:

| Traffic | Partials per hospital and second | Leader, ms per partial | Both followers | Both figures in 0.2 |
|---|--:|--:|--:|---|
| Overhead | 160 | 0.6 to 0.8 | 0.4 to 0.8 | |
| 300 runs within 1 s on 8 hospitals | 75 | 1.8 to 1.9 | 1.1 | 0.8; 0.45 |
| 150 runs within 8 s, so that nothing is batched | 17 | 6.3 | 3.1 | 4.3; 2.1 |
| A fifth of Growth, which took 29 s | 9 | 4.2 to 4.4 | 3.4 to 3.5 | |
| None, in ms per second | 0 | 12 | 13 | 10; 10 |

Growth commits only 0.3 times per partial, so most of its cost is per second. Workers have a lower priority than replicas, and get only
what that cost leaves. A longer burst thus costs more, which makes it longer still.

## Method

A timer signal sampled the Python stacks within each replica, and `cProfile` counted calls in a second start. A tenth of Growth is
`python -m benchmarks.burst --preset growth --hospitals 20 --rows 200000 --runs 500 --researchers 1000` on 3 Xeon cores at 2.1 GHz.
The machine's other cores were saturated, and its speed varied by half. So two variants ran at the same time, on 3 cores each. Compare only within a row.

An unbatched partial takes 2,600 Python calls on the three replicas, at over 3 µs each with cold caches. The interpreter has 68% of the samples,
the kernel 8%, SQLite 4% and cryptography 4%. The roofline for owners, hub and client together is about 0.6 ms.

The counts per partial of Growth showed two loops that do no useful work:

- **2.2 status calls.** A leader asked each peer with an unanswered task ten times a second. That was about 7% of its samples and 6% of a follower's, without their messages.
  It now asks a peer at most once a second. A peer that is paused just after it has answered is noticed up to 0.9 s later. Its jobs are hedged as before.
- **About 8 polls of each run's closure.** Each hospital had 1.4 gaps in its closure pages per burst, and after a gap it polled all pulled runs until they ended.
  A run that is still open after the gap will be announced, so one poll suffices. An idle session also no longer wakes five times a second for that loop.

## Results

| Change | Measured on | Before | After |
|---|---|---|---|
| Both loops, the next row, and one read per TLS record | Replicas' ms per partial, six pairs of bursts | 10.9, 11.3, 11.5, 10.5, 9.4, 10.5 | 8.3, 8.5, 9.6, 8.6, 7.5, 8.2 |
| | Length of those bursts, s | 41, 43, 42, 39, 35, 36 | 34, 35, 41, 35, 29, 32 |
| | Their incomplete runs, of 3,000 | 318 | 0 |
| | Replicas' ms per partial, two earlier pairs | 7.4, 7.7 | 7.0, 5.9 |
| zlib-ng for page checksums, and less work per page | Storing and checkpointing 160 kB in a loop, µs | 1,260, 1,310 | 1,020, 1,090 |

The two loops and the TLS change were not timed apart, since each is below the noise. The later commit of the six pairs also had unrelated changes.

## What lost

| Variant | p99 of three bursts, s | Without it | Why it is not used |
|---|---|---|---|
| On contended cores, collect results for an eighth of their age, up to 1 s | 24.9, 19.5, 21.6 | 24.7, 23.1, 20.4 | Within the noise |
| That, and settlements wait 0.75 s; this side was also profiled | 20.9, 19.7, 20.5 | 22.1, 19.4, 21.8 | About 3%, and closures get their copy later |
| Heartbeats without keepalives | 22.4, 19.9, 21.1 | 26.9, 21.8, 22.3 | Failover would take 0.17 s longer |

We expected replicas on an overloaded machine to see their timers fire late, so that keepalives could slow down only there. They do not: a leader's timeouts
were extended by 0.07 s at the median, because workers yield to replicas.

## What remains

- **Growth** needs 4 ms per partial for all processes together. It takes 11 to 13 on a quiet machine: 5 to 6 in replicas, 2.3 in workers, 2.2 in the hub and 1.6 in clients.
  A third of a client's time is its handshakes, and a quarter its intervals. Each further dial costs 0.6 ms for its first message alone.
- **Overhead** takes 2.5 to 3 ms per partial, and its p99 was 3.2 s on 6 cores against Flower's 4.2 s. Ten times Flower on 12 cores needs 0.8 ms. Applying a hold, a verdict
  and a closure takes 0.2 ms on each replica, and no line has over 7% of a follower's samples. Only records and signatures that cover a batch of runs would close that gap.
- **The scheduler and its driver** are a fifth of a leader's time in a burst.
- **An idle node** with one worker has 130 MB against a target of 125: 37 in the replica, 35 in the template and 56 in the worker, each with its share of common pages. Right after a burst it has 139.
  One malloc arena saved 2 MB. The template has 21 MB of its own, but without it [a crashed worker returns later](footprint.md). `sqlglot` takes 10 MB of it, and its compiled build was not tried.
