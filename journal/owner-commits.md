# What a partial costs a hospital's replicas

## Problem

Owner replicas took 21 CPU s per Burst against 11 in 0.1, and Overhead 1.4 s against 0.79. Each hold was a log entry of its own,
and with its settlement ran 14 SQL statements on every replica.

## Changes, each measured alone

Counts are from 6 hospitals on 4 saturated cores, with 140 runs and 777 partials per burst, one start per variant.

| Change | Gain |
|---|---|
| One log entry per batch; totals, requests and the outbox are dicts that a checkpoint writes | 5 statements. Applying a hold and its verdict in a loop: 38 to 20 µs. Replicas in an Overhead of 4 hospitals: 1.1 to 1.3 CPU s before, 0.8 to 1.1 after. |
| A slot's overrun shares the next commit | Log writes in the first burst: 696 to 303; in the second: 399 to 293 |
| A verdict waits 0.3 s instead of 0.12 s while runs are being computed | 303 to 195, and 293 to 205. The scheduler releases every 0.2 s on contended cores, so nearly every verdict had its own commit. The CPU gain was within the noise. |
| The earliest submitted run gets free escrow allowance first | Only modelled: 420 runs in 1 s, lognormal compute times. With 105 ms from hold to verdict, p99 is 0.58 s instead of 0.68; with 60 ms there is no difference. |

## What lost

| Variant, six interleaved bursts each | Median p99, s | Median CPU s of all processes |
|---|---|---|
| A pull waits for half the age of the oldest run, as in [round trips](round-trips.md) | 1.69 | 9.2 |
| That, and a pause after each small batch of holds | 1.73 | 9.5 |
| **Neither** | 1.72 | 9.3 |

The hub's batch period now follows its load, which does the same job. On 32 idle cores, a998bc6 with and without the wait, in three
alternating starts:

| | With | Without |
|---|---|---|
| Overhead, p99 of two bursts, s | 1.01, 1.05, 0.90 | 1.09, 1.01, 0.88 |
| Overhead, one run, ms | 31, 32, 29 | 32, 30, 29 |
| Burst on 400 million rows, seed 11, p99 in s | 2.15, 1.89, 2.03 | 2.21, 1.77, 2.03 |
| Its owner replicas, CPU s | 13.0 to 15.2 | 12.7 to 15.1 |

So the wait was deleted; a998bc6 still has it.

Two ways around the escrow allowance were rejected without a trial. Falling back to strict release sooner would let a paused
hospital's runs outlast their deadlines. Committing holds beyond the allowance, and limiting only the envelopes in flight, would
take the commit out of the cycle, but after a lost machine the ledger could no longer show the bound.

## What remains

We expected applying to dominate. In Burst it is now 11% of the replicas' samples, and the leader's session about as much. TLS and
framing take a quarter, and the scheduler with its driver a tenth. There are 0.55 jobs per partial against 0.09 commits, and a job on a
follower crosses two connections each way. A lone run of 25 ms spends 7 in its padded job, 2.3 in its commit, 8 in its report, 8 in
the client and the admission, and under 1 in the session's code.
