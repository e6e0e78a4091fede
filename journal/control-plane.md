# The control plane

Everything in a run except the scan. Figures are from one 8-core virtual machine unless they say otherwise. Its
speed varied by up to 30% between runs, so small differences mean little.

## Problem

At the `baseline` tag an Overhead burst of 6,000 partials took 54 CPU s in the owners' replicas: 9 ms per partial,
although applying a hold and its settlement takes 0.09 ms. Workers run at low priority, so replicas were always
idle when a candidate arrived, and each got three commits of its own: hold, claim and settlement. Group commit
only batches when the committer is the bottleneck.

## Roofline

| Per partial | Work | Cost |
|---|---|--:|
| Worker | verify the run, seal, sign, noise | 0.25 ms |
| Owner, 3 replicas | apply a hold and a settlement | 0.2 ms |
| Hub, 3 replicas | store an answer | 0.05 ms |
| Client | verify, open | 0.15 ms |
| Total, with perfect batching | | 0.65 ms, or 3.9 CPU s per burst |

A wake-up of a Python process with cold caches costs 0.1 to 0.5 ms, whatever it then does. `perf` on the replicas
showed 55% in the interpreter, 17% in the kernel, 5% in cryptography and 4% in SQLite, with no function standing
out. So the quantity to reduce is wake-ups.

## Changes, in order

| Change | Measured on | Before | After |
|---|---|--:|--:|
| A finished hold waits for others, up to a quarter of its age; the last never waits. Settlements share the next commit. | Owner replicas' CPU per Overhead burst, DuckDB executing, shared machine | 53 s | 18 s |
| The engine replaces DuckDB, with noise drawn ahead (`noise.md`) | Total CPU per Overhead burst | 99 s (shared machine) | 13 s |
| Short tasks are pipelined, and their replies share a write; budgets are cached; cheaper commits (`consensus-commit-cost.md`) | Total CPU; p99 on 8 cores | 13 s; 1.9 s | 9.6 s; 1.35 s |
| Of that, the budget cache alone | Applying a hold and its settlement | 87 µs | 67 µs |
| A hub replica gathers its owners' reports for up to 10 ms; owners replicate to a majority first | Hub replicas' CPU per single run; the wait | 27 ms; 25.3 ms | 21 ms; 23.3 ms |
| pyOpenSSL (`tls.md`) | Gateways' CPU per 200 connections; p50 to admission | 1.4 s; 0.93 s | 1.0 s; 0.41 s |

## What did not work

- **Delaying the settlement by 20 ms** to keep it off a single run's path gained nothing, because a run took longer
  than that. At 120 ms it shares the next run's commit, and saved 11% of the owners' CPU but under 1 ms of the wait.
  It also made a ledger read just after a result show `held`, so reads now wait up to 0.3 s for settlement.
- **Delaying pulls by the queue's estimated CPU time** rarely triggered: on a saturated machine a task takes many
  times its CPU time. The delay now follows the age of the oldest run. That change, with holds waiting up to 0.25 s
  instead of 0.1 s, showed no gain above the noise.
- **py-spy misled twice.** It blamed a quarter of a worker's time on `time.thread_time()`, which is only where the
  kernel preempts a low-priority process, and half of a replica's on the event loop, which was idle.
- **Verifying partials in threads** was measured and dropped. Four threads cut a verification from 79 to 31 µs of
  wall time, about 1 ms of a run, but cost more CPU, which a burst lacks.

## One run

One run is about 20 messages and 3 commits in sequence, and 12 hospitals do their part at once. It wakes about 200
processes or threads. Flower's fastest mode has no log, replica, signature or TLS, and needs 2 messages per site.
`docs/performance.md` has the resulting figures.

## Related decisions

- [Wake-ups of the owner's replicas](owner-wake-ups.md)
- [The hub's followers, verification and admissions](hub-followers.md)
- [Workers that share cores](worker-time-slices.md)
