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

## Full Burst on one machine

150 workers and 123 replicas share 32 cores. `perf` showed only a third of the time in the engine's kernels and nearly
as much in the interpreter, far more than the same plans need alone. Workers were taking turns every few milliseconds,
each evicting the other's cache. Three bursts per row, one after another; the machine's own speed drifted by about 10%.

| Change | Workers, CPU s | Owner replicas, CPU s | p99, s |
|---|--:|--:|--:|
| None | 131 to 147 | 28 | 5.0 to 5.7 |
| Split a scan only when no task is running; freeze the garbage collector when idle | 134 to 141 | 30 | 5.4 to 5.9 |
| That, and a time slice of 100 ms for workers (**the slice was kept**) | 107 to 113 | 23 | 3.9 to 4.2 |
| Those, and blocks of 10 MB instead of 3 | 123 to 130 | 25 | 4.6 to 5.1 |
| The slice, and blocks of 2 MB | 116 to 126 | 27 | 4.4 to 4.9 |
| The slice, and 50 ms of tasks in flight per worker instead of 10 | 116 to 125 | 25 | 4.5 to 4.9 |
| The slice, and the hub delays pulls by up to 0.15 s during a burst | 111 to 124 | 25 | 4.4 to 4.9 |

The last two aimed at the owner replicas' 4 ms per partial, on the guess that small hospitals commit each hold alone.
Neither moved it, so both were dropped. A quarter of the replicas' samples are in socket writes, and the rest is flat.

DuckDB started 128 threads in each worker that opened it, despite `threads = 1`. `async_threads = 0` removes them, and
about 8 MB.

## Wake-ups of the owner's replicas

A trace of every frame and sync showed that one run costs about 150 ms of CPU in 53 processes, so on 12 cores it is bound
by CPU as much as by its hops. An idle follower's heartbeat is 50 Python calls and takes 0.5 ms: about 5 µs per call with
cold caches, and the rest in the kernel, TLS and the event loop.

The figures are CPU time on a shared machine, whose speed varied by a factor of two. Each pair comes from two live
clusters that took turns on the same 5 cores, so compare only within a row.

| Change | Measured on | Before | After |
|---|---|--:|--:|
| A spare follower gets one append per heartbeat, not one per 30 ms; followers apply at the heartbeat; fewer flushes per commit | Followers per single run, 6 hospitals | 12.3 to 13.7 ms | 6.9 to 7.2 ms |
| | Leaders, likewise | 20.0 to 23.5 ms | 18.5 to 19.9 ms |
| | All owner replicas per run of a burst of 500 | 5.0 ms | 3.9 ms |
| Every other idle heartbeat needs no response; links are checked without timers, and not pinged while heartbeats confirm them; idle peers are polled every 5 s, not 0.3 s. Measured with the row above. | Owner replicas of 6 idle hospitals, per second | 105 to 108 ms | 48 to 52 ms |
| OpenSSL's record layer is called directly (`tls.md`) | One message of 900 bytes, both ends | 296 µs | 205 µs |
| A finished hold waits up to its age, not a quarter of it | Owner replicas per burst of 170 selective counts on 7 hospitals; three starts each, in turn | 1.78 to 1.95 s | 1.45 to 1.58 s |
| | Its p99 | 0.81 to 0.97 s | 0.75 to 0.80 s |
| A commit takes up to 128 holds, not 32 | Owner leaders per run of a burst of 500, 5 hospitals | 1.38 to 1.64 ms | 1.28 to 1.48 ms |
| A settlement joins a hold's commit only when it is 60 ms old | Leaders per single run, 5 hospitals | 15.0 ms | 14.6 ms |
| Waiting settlements merge into one command, and no report is built without news | Likewise | 16.5 ms | 16.2 ms |
| A replica that writes rarely syncs on its event loop for up to 4 ms, not 1.5 | Context switches of owner replicas per single run, 10 hospitals | 159 | 129 |
| | Their CPU time; the wait | 49.8 ms; 30.7 ms | 48.6 ms; 29.6 ms |
| Followers apply holds and settlements after the burst | Followers per run during a burst of 500, 5 hospitals | 1.07 to 1.35 ms | 0.44 to 0.53 ms |

The last change saves no CPU time: it moves the work past the end of a burst that lasts under 5 s, and out of the
benchmark's CPU figures. Its effect on p99 was smaller than the noise of that measurement. Only unit and fault tests
cover it, since the simulator has its own driver. The two settlement changes are within the noise. Two more changes were
not measured alone: an idle owner's pull waits 0.6 s instead of 0.3 s, and a busy leader polls only a peer that has left
a task unanswered for 0.1 s.

**Costs.** A spare follower's log, and every follower's state, is up to 0.25 s behind, and its debits up to 5 s. A new
leader or a read first applies that backlog, at about 0.1 ms per hold and at most 1,000 entries. An idle owner leaves a
paused hub replica after 1.0 s instead of 0.7 s. A peer that is paused while its hospital is idle is noticed only when
it gets a task, which it then delays by up to 1.4 s. A new year can open 5 s later.

**What did not work.**

| Attempt | Result |
|---|---|
| Huge pages for the whole Python heap, on the guess that TLB misses dominate in a virtual machine | From 12% less CPU to 8% more in four rounds: no gain |
| Direct I/O for the log | The last of 24 simultaneous syncs ends after 1.9 ms instead of 2.2, at the same CPU time |
| Pinning each hospital to one core | 5% less CPU and 8% less wait for one run; dropped, since it would only tune the benchmark |
| Holding the hub's commit notices for 5 ms, so that the next append carries them | 1%, within the noise |
| Pausing pulls for 60 ms whenever runs overlap | Owner replicas 1.65 to 1.78 s against 1.78 to 1.95 s, half of what the longer hold wait gains |
| Batches of 24 holds and earlier settlements, since over half of a burst's results reached the clients in its last 0.1 s | The same p99, 0.94 s, for 11% more CPU time |
| Nine times the escrow allowance, to see whether waiting for settlements limits a burst | p99 0.94 s against 0.86: it does not |
| Slower idle heartbeats | Not tried: they would shorten the margin of the election timeout, or lengthen failover |

**What remains.** The profile is flat: no Python function takes over 4% of the owner replicas' time. One run on 5 hospitals
and 5 cores takes 16 ms with tracing, against 5.4 ms for Flower:

| Step | ms |
|---|--:|
| Admission: gateway, commit and replies | 2.8 |
| The fastest hospital: dispatch 0.9, worker 1.4, commit 1.7, applying and reporting 1.1 | 5.1 |
| The slowest hospital's further delay, as processes compete for cores | 2.3 |
| The reports' commit and the reply | 3.3 |
| The client's checks, and its next submission | 2.4 |

Committing each report at once, instead of gathering them, measured 1.2 ms less, once, for a quarter more CPU time in the
hub's replicas. Computing a candidate while its admission commits could hide about 2 ms, and was not built. Neither would
close the gap.

In a Burst, about half of the owner replicas' wake-ups carry tasks to and from workers, and a quarter are for consensus.

## The hub's followers, verification and admissions

A new trace of one run showed the hub's leader sending commit notices before it applied and replied, to two followers at
which no client waited. Verdicts, held back for the next run, then delayed that run at the hub and at every owner.

The figures come from a shared machine: 5 hospitals on 5 cores, with live clusters taking turns in rounds of 20 to 60 runs
or one burst. Other load doubled the cost of cold code at times. A ratio is the median over rounds, and its quartiles lie
about 7% to either side, so a wait that moves by under 5% is not established. Compare only within a row.

| Change | Measured on | Before | After |
|---|---|--:|--:|
| A hub follower gets commits at once only while a client waits there | Hub replicas' CPU per single run | 14.6 ms | 9.7 ms |
| | The wait | 22.3 ms | 21.9 ms |
| After new runs, the next pull waits for the report, for 15 ms at most. It replaces three yields to the event loop. | Gateways' CPU per single run | 2.9 ms | 2.5 ms |
| | The wait | 17.7 ms | 18.1 ms |
| libsodium verifies documents | One verification | 79 µs | 48 µs |
| | Clients' and workers' CPU per burst of 500 | 0.71 and 0.93 s | 0.56 and 0.82 s |
| One task commits a batch of reports, and verdicts follow the results at once | The wait for one run, as a ratio | 1 | 0.96 |
| A commit cancels the leader's timer for deferred appends | Owner replicas' CPU per run, with 40 ms between runs | 33.9 ms | 32.1 ms |
| | The same without a pause | 25.4 ms | 25.3 ms |
| A client skips verifying any run that it signed, not only its last | Clients' CPU per burst, relative to the workers' | 0.67 to 0.70 | 0.64 |
| With 32 open runs, admissions wait for the end of a 25 ms period | p50 of 450 runs within 1 s, two series | 200; 186 ms | 130; 121 ms |
| | Their p99 | 326; 295 ms | 256; 228 ms |
| | Hub replicas' CPU | 1.35; 1.33 s | 1.05; 1.24 s |
| | p99 of 500 runs at once, as a ratio | 1 | 1.00 to 1.03 |
| All of these, with the same period's changes to workers and memory | One run: the wait; CPU | 19.8 ms; 51 ms | 18.1 ms; 45 ms |
| | 500 at once, two series: p99 | 816; 854 ms | 777; 728 ms |
| | Their CPU | 3.4; 3.5 s | 3.0; 3.0 s |

Reports now gather for up to 20 ms instead of 10. With 12 hospitals, a trace showed the timer splitting one run's reports
into two commits. That change has no measurement of its own. In a burst, 5 ms and 20 ms gave the same p99.

On an idle Zen 3 machine with 12 hospitals, the burst's p99 was 0.90 to 0.97 s against 0.98 to 1.15 s before, which is 4.5 to 5.4
times ahead of Flower. One run took 20.1 to 25.4 ms against 22.5 to 24.7 before, and Flower 11 to 12. **So one run gained
nothing that this machine can show, and still misses its target by a factor of two.**

**Costs.** A hub follower without a subscriber is up to 0.25 s behind, and so are its deadline timers if it then takes over.
The hub commits with a fixed majority, not the fastest. libsodium adds 0.9 MB to a process that is not forked, and about
5 ms of imports on the shared machine. It is stricter than OpenSSL, which accepts a signature of any message under the
neutral point as key.

**A regression.** The first version let an idle follower accept a revoked certificate for up to a heartbeat after the list
was published. The existing test passed; reading the promise in the operations guide found it. Publishing now returns two
heartbeats after its commit, and a test calls every replica.

**What did not work.**

| Attempt | Result |
|---|---|
| Compiling 36 modules of consensus, transport, hub and owner with Cython (`-O1`), on the guess that shared machine code stays in the cache where private bytecode does not | 14% more wait and 18% more CPU for one run |
| libsodium's sealed boxes in place of HPKE | 50 and 36 µs to seal and open, against 63 and 41: not worth a format without associated data |
| Opening envelopes in threads | The library holds the interpreter lock: 60 µs each with one thread or three |
| `O_DSYNC` or direct I/O for the log | No better than `fdatasync`, at 0.6 to 1.0 ms |
| Committing each report at once, now that a commit costs less | The same wait, for 31% more CPU in the hub's replicas |
| Pulling after the verdict instead of with the report | The same wait |
| `SCHED_BATCH` for gateways, or `SCHED_IDLE` for workers | 4% less and 10% more wait, at the limit of the noise |
| Releasing waiting admissions early once 32 have gathered | No better than the plain period |
| Batches of 40 holds, or a hold delay of 40 ms, to shorten the last 0.1 s of a burst, in which only clients work | The same p99, and 7% more |

**Computing during the admission's commit** was again not built, on an estimate from the trace. The owner needs a second
message to learn of the commit, and a second outstanding call to receive it. That hides about 1 ms of 20, and adds about a
tenth to the CPU time of a run that is already bound by it. Leaders already sync their log while the followers do. Partials
cannot go to the client before their commit, since the hub may yet refuse them.

**What remains.** Half of the replicas' time is in the interpreter, a fifth in the kernel, and 5 to 10% in SQLite. In one run,
each step finds its caches cold: a signature that takes 25 µs in a loop takes 90 to 140 under the profiler. No step that is
left costs more than a few percent, and reaching Flower would take fewer processes on the path, or replicas in a compiled
language.
