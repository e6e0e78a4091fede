# Wake-ups of the owner's replicas

Background and method: [The control plane](control-plane.md).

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
