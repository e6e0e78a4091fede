# A run's time outside the workers

## Problem

With round trips of 30 ms to the hub, [a run took 0.26 s outside its scans](time-table-0.6.md), and 0.32 s in a burst. Five round trips are 0.15 s.
The result alone took 55 to 85 ms for one way of 15 ms.

## Method

| Tool | What it shows |
|---|---|
| `benchmarks.hub_path` | Real processes behind a delaying proxy. It has no TCP window, since this kernel has no `netem`. |
| `experiments.run_phases` | The protocol's own waits, in simulated time with syncs of 3 ms and no CPU time |
| `benchmarks.hub --preset burst --new-connections --hub-cores 8 --trace` | The hub alone, on an otherwise idle AMD EPYC with 32 cores. Its scripted owners now send receipts too. |
| `benchmarks.hub_steps` | The gateways' steps in a trace from separate machines |

The development machine had a load of 20 to 200, so only its counts and CPU times are used.

## Where a run's time goes

These are from commit 12af8f0e on 128 virtual machines, which has the first two changes below. The cells are p50 and p99 in ms, of the second burst, and p50 of 48 single runs.

| Step | Network | Alone | Burst | The rest is |
|---|--:|--:|--:|---|
| TCP, TLS and the submission | 75 | 95 | 84, 106 | About 8 ms of CPU time in series, more with cold caches |
| Admission, to the last offer | 0 | 8 | 28, 51 | One commit at the peak of the load |
| Offer to the hospital | 15 | 15 | 17, 31 | |
| Envelope to the gateway | 15 | 18 | 19, 34 | |
| Blob | 0 | 4 | 7, 19 | The previous chunk, the period, a hop and a sync |
| Claim | 0 | 5 | 10, 40 | One commit |
| Signature | 0 | 3 | 7, 18 | One commit |
| Result | 15 | 28 | 21, 86 | 3 ms of verification and 1 to 8 of combination; TCP's windows at p99 |

A sync took 0.3 ms there. **So a commit's time is hops and queues for the leader's thread, which was 58% busy and waited for a core for another 23%.**
Every admission falls in the second of the peak, and most runs' last claims after it. In a later start, the claims of that second took 32 to 40 ms and their blobs 12 to 16.
So faster scans will move all four commits into the peak.

A call passed nine callbacks on the leader, each in its own iteration of the event loop. At the peak every iteration had a flush of the replica, with its appends, applies and feeds.
**A commit therefore took about nine flushes.** Two of the changes below shorten that chain, and keep most of it between two flushes.

## Each change

| Change | Before | After | Measured by |
|---|---|---|---|
| A new client looks for row histograms during its wait. It did so after its result, for every request with a row limit. | Result: 55 ms typical | 22 ms | Separate machines |
| One pull streams its runs as interim replies | Offer after admission: 1.1 ms, p99 19. 0.62 pulls per partial. | 1.7 ms, p99 6.5. 0.06 pulls. | Simulated time, 340 runs a second |
| Checkpoints start in pauses | Every third burst stalled for 60 to 200 ms, and for 300 ms on separate machines | None of three bursts on separate machines had a p99 above 75 ms for a commit | The hub alone; separate machines |
| The batch period is a third as long | p50 of 156 to 177 ms, with 68 to 76 of scripted delays | 152 to 162 | The hub alone, four bursts each |
| Partials of results over 16 kB are sent once accepted | A result of 108 kB: p50 of 73 ms, p99 of 107. Two of 360 kB: 168 and 179. | 37 and 110, which is not explained; 55 and 92 | Separate machines |
| A batch starts and ends in two fewer iterations of the event loop, and the feed is written at once | p50 of 159 to 179 ms; p99 of 189 to 235 | 145 to 165; 171 to 227 | The hub alone, six bursts each |
| The hub's replica flushes every fourth iteration | 145 to 165; 171 to 227 | 139 to 153; 165 to 191 | The hub alone, six and three bursts. Every eighth gave 141 to 146. |
| No archive starts among the last runs of a burst | | Not measured | |
| The search for histograms has no read barrier, and a batch does not write its store's row | 3% of a replica's samples for the row | Not measured apart | A profile |

The first result with intervals also imported `numpy.ma`, through `np.unique`, which took 20 to 70 ms in each process.

## Wrong guesses

- **"The result's 55 ms are slow start or the combination."** For typical results they were a round trip that no document listed. Comparing wall and CPU time around the result showed it.
- **"Batch periods are most of a commit's wait."** Seven settings of the periods, among them none at all, gave a p50 of 152 to 190 ms. The leader's thread needed 1.8 to 2.0 ms per run in all of them,
  at 500 runs a second, and each follower's 1.1 to 1.4. Shorter periods only make more and smaller commits. The first start, with the old period, gave 179 to 295 ms, but its host withheld CPU time.
- **"An admission has a wait that a claim lacks."** It took 25 ms where a claim took 10. Neither the request cache nor admission control was the cause: the two medians are of different seconds.
- **"Spreading the owners over the machines relieves the leader."** It cost 10 ms more, and the followers a fifth more CPU time.
- **"One append in flight per follower relieves the leader."** `experiments/coalesced_appends.patch` saved a follower a tenth of its CPU time and the leader 3%. The p50 was 142 to 147 ms, against 139 to 153 without it.
- **"Gateways take the replica's core."** Under `SCHED_BATCH` they gave 148 to 157 ms, against 145 to 165. That machine had no tunnels and no stolen time, so it may still help on virtual ones.
- **"A narrow link needs no stream."** At first its two pulls had one reply each. In one burst on separate machines, the largest hospital then got its runs in clumps 50 ms apart, probably because a stall had made its link seem narrow. Every link now streams.
- **"The log's thread waits for the GIL."** A switch interval of 0.2 ms changed nothing.

## Why early partials are safe

A gateway sends only partials that its replica has applied as accepted, and only to the run's researcher. A provisional result already shows those. Such a debit is settled, or reserved after a loss, and never refunded.
The client opens nothing before the closure or a provisional result, and uses an early partial only for the same generation. If one is missing, it reads the result again.
The simulated researchers stream half of their waits, and check each early partial against the hub's log.

Smaller results are not streamed, because each interim reply costs the replica a message. So on a path with 1,500-byte packets, a result of 14 to 16 kB still needs a second flight.

## Not built

| Option | Would save | Why not |
|---|---|---|
| Store each envelope early, under an upload key | The blob's 4 to 7 ms | The slowest runs are those whose scan ends after the receipt. For them only the hold's commit could overlap the upload, and the time of that upload would show the end of a scan before its evidence is committed. A failed claim would also leave its key in the log beside ciphertext that nothing erases. |
| Receipts that pass the blobs of their report | 7 ms, only for short scans | All receipts would enter the log and the state, on the thread that is the limit. |
| Submit and wait in one call | One call, and no round trip | The wait reaches the hub while the hospitals work. |
| Send the submission in the first TLS flight | 30 ms | A new client knows no key of the hub, and pyOpenSSL has no early data. TCP Fast Open is off on Linux servers by default. |
| Send each certificate once | 5 of 12 kB on kept connections | A result's certificates are all different. |
| Balance owners over gateways | About 2 ms on each of three steps | The kernel wakes the same gateways first, so one had 33% of the envelopes and another 2%. A socket per gateway would let a paused one swallow connections. |

## What stands in the way

The target was 0.19 s at p99 in a burst. The network takes 0.15 s, and a run passes four commits and one blob at the hub, and one or two commits at its last hospital.
The replicas' CPU time is spread thinly: applying takes about a third of it, messages a third, and no function over 7%. Fewer commits are what would help.
Three of the last 36 bursts on the hub alone still had a stall of 50 to 100 ms, whose cause is not known. Under lasting load, checkpoints and archives still stall the replicas: in Tenfold, a claim's p99 was 0.38 s.
