# The hub's CPU time per run

## Problem

The target is 5 ms per run. The hub alone needed 8 ms in a burst of 1 s, but 25 ms in one that real hospitals stretched to 9 s.
No function had over a tenth of the profile. The cost was 21,000 messages, at 0.3 to 0.5 ms each on a busy machine, and
their number grew with the burst's duration. So an overloaded machine made itself slower.

## Roofline

These parts of the profile remain with perfect batching, for a new client and 12 hospitals.

| Part | ms per run |
|---|--:|
| One full and one declined handshake, with their sockets | 1.9 |
| The run's signature and parameters, three calls, and reading the partials | about 1 |
| Applying on three replicas | 0.85 |

So the floor is near 4 ms. Only a gateway in another language would lower it much, and OpenSSL alone takes 1 ms.

## Each change

The counts are from the second burst of `benchmarks.burst --rows 4e6 --hospitals 16 --researchers 100` on 8 shared cores, under
a sampling profiler, one start each. The first four changes were counted in one run, so each row shows the messages that only it affects.
The machine's speed drifted by more than any single change's CPU time.

| Change | Before | After |
|---|---|---|
| Closures come with pulls | 674 fetches, for 1.1 CPU s at the hub and 0.6 at the hospitals | None |
| A client's first wait is 4 s, instead of 1, 1 and 2 | 1,802 status calls | 860 |
| Both, since each poll passed a read barrier | 2,606 heartbeats and responses | 506 |
| Signatures of closures share the next batch's append | 3,069 appends | 1,916 to 2,108 |
| A cache of open runs' entries, for the query in each debit's first report | `apply_answer` had 0.4 CPU s | Not measured by itself |
| A keepalive every 0.7 s to researchers whose call is older than 0.6 s | 2,933 health checks | 1,276 |

Together they took the hub from 12.3 and 12.9 CPU s to 9.6 and 11.3 there, and p99 from 9.4 and 8.6 s to 8.2 and 8.3.

`benchmarks.hub --preset burst --new-connections --researchers 50 --bursts 2 --owner-rate 60` makes a burst of 8 to 14 s on the hub alone.
Three alternating starts on an oversubscribed machine gave these CPU seconds for 500 runs:

| | Start 1 | 2 | 3 | ms per run |
|---|---|---|---|---|
| Before | 11.5, 9.4 | 8.3, 12.1 | 9.7, 11.3 | 17 to 24 |
| After | 6.7, 7.0 | 6.9, 7.4 | 5.9, 6.1 | 12 to 15 |

Without `--owner-rate` a run takes about 8 ms, and the gain is within the noise. **The target is missed.**

## Decisions

- **A closure is sent at most once, with a number.** Acknowledgments would need a history at each gateway. After a gap the hospital
  polls as before, so no fault needs a new rule. A closure ends no wait, and so arrives up to 0.5 s late instead of 0.2 to 1 s.
  A narrow link keeps polling, since that limits its share of the bandwidth.
- **A keepalive is no progress notice.** A notice also postpones hedges, which needs stronger evidence. A client still pings after
  at most 1 s of silence.

## What did not work

| Attempt | Result |
|---|---|
| A batch period of 0.6 ms per open run, instead of 0.15 | Reports fell from 1,708 to 948, and appends by half. But p99 rose from 8.2 and 8.3 s to 8.6 and 9.7, probably because the escrow window ties a hospital's throughput to the verdict's delay. |
| No shorter period for urgent reports | 1,813 reports, and a p99 of 8.5 and 9.0 s |

Health checks were suspected of causing the heartbeat rounds. They do not while the feed is recent; the polls did.

What remains is two reports per hospital and batch, with their blob writes and commits. The list of datasets still goes to every
hospital, but now once, since a pulled closure does not repeat its run.
