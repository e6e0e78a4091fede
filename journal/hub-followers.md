# The hub's followers, verification and admissions

Background and method: [The control plane](control-plane.md).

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
