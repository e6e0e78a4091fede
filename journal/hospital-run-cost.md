# A hospital's and a client's time per run

## Problem

[A partial cost 6.3 to 7.4 ms outside its scan](hospital-batches.md#with-scan-rounds-and-early-debits), for a target of 2.4, and a client 15 to 25 ms per run. The guess was that making the batch the unit of all work would halve both.
**It would not: under load the batch already is that unit. The leader now does 14% less for each run, which real processes are too noisy to show. The target is missed.**

## Where it goes

With 12 hospitals and 500 runs in a second on five cores, a commit and a report each had 25 to 33 runs, and a round 11 to 14. Runs arrive as the interim replies of one pull, so one call for a pull and a report would save no message.
What remains is work for each run. These are shares of a leader's samples in a backlog of 1,800 runs, at 0.8 ms each:

| Part | Share |
|---|--:|
| A run's task, from its checks to its hold | 18% |
| Applying the log | 14% |
| The log's thread, checkpoints, and the timing of fixed work | 14% |
| The event loop | 10% |
| Reports | 8% |
| The scheduler | 8% |
| TLS and Raft | 8% |
| Pulls and closures | 6% |
| The debit queue | 3% |

The interpreter takes 63% of that time, in about 680 calls per run, and the kernel 10%. No function of the hospital takes over 3%. The state machine alone needs 0.16 to 0.25 ms per partial in each replica.
An idle hospital also takes 57 to 65 ms a second, a third of it to time fixed work for the choice of a leader. A burst that three cores stretch to 12 s charges 1.5 ms of that to each partial.

## Each change

Work is the count of the leader's bytecodes in simulated time, with 25 added for each call. It repeats exactly.

| Change | Measure | Before | After |
|---|---|--:|--:|
| Checks that find nothing return early, the day is compared five times a second, and no empty report follows a full one | Work per run at 2,000 runs a second | 36,100 | 32,100 |
| | At 200 a second | 66,800 | 61,200 |
| One frame less for each decoding, and no list of peers for each run | At 2,000 a second | 32,100 | 31,100 |
| A node checks a run once, and not for each part of its scan | Checks on the event loop of a node with 8 workers, at about 45 µs each | 9 or 10 | 1 |
| A worker verifies a run once, for its part and its sealing | Signatures per worker that does both | 2 | 1 |
| Holds are tried when envelopes leave | Simulated p99 of 300 runs that fill 18 windows, with syncs of 4 and of 60 ms | 1.36 s, 5.33 s | 1.24 s, 4.27 s |
| Two outstanding reports while the hub takes over 0.15 s for one | Not measured here. It spares the hub's replicas in Thousand. | 7 | 2 |

The fifth was a missing wake-up. An envelope that leaves frees the window of unsent debits, but the holds learned that only with the hub's next reply.

The target's own method ran on three shared cores, at load averages of 85 to 145. Release 0.5 took 5.9, 6.3, 6.1 and 8.1 ms, and commit 573900e8 with later ones 6.4, 6.0, 5.2 and 6.2, in alternation. A third start took 8.6 and 9.8.
In five of those six bursts the hub refused 50 to 323 runs or left them incomplete, so the figures are too low. Only the third start recorded why: admission expected 25 to 35 s, for bursts that took under 20.

## Tried and not kept

| Design | Result |
|---|---|
| No spacing between batches of holds | 4 ms less at p50 and 6 at p99 in simulated time, for half as many reports again |
| A queued run is debited shortly before its round is expected to end, and not when it is pulled (`experiments/postponed_early_debits.patch`) | From a partial to its envelope, p50 and p99 were 17 and 225 ms against 11 and 269, in simulated rounds of about 0.15 s. A trial with longer rounds ended with a run that lacked a step, which was not traced. |

The second aimed at the three largest hospitals of Burst. Their runs take 0.3 to 0.4 s, so early debits fill the window, and a typical run then waits about 50 ms for room and its receipt.
The window holds 40 such runs while 75 are in rounds, so better timing cannot cover them. Where scans end within 0.1 s, the window has room.

## The client

A new client took 13.7 ms of CPU time for a run of three hospitals, of which about 8 are on the critical path. Each further partial adds a signature and a key exchange.

| Part | ms | On the path |
|---|--:|---|
| Building and signing the run, and starting two dials | 1.7 | Yes |
| The TLS context | 1.2 | No: the socket connects meanwhile |
| Two ClientHellos, and the handshake | 2.8 | 2.2 |
| The submission's reply, the request and the wait | 4.0 | No |
| Opening three partials | 1.4 | Yes |
| Combining them: 0.2 for counts, 2 to 3 for means, 9 for quantiles | 1.2 | Yes |
| Storing the result | 1.0 | Yes, since a closure is stored before it is shown |

Only the searches for a stored run were cut, by about 0.5 ms under a profiler. A rehearsal of the combination during the wait would gain 0.3 to 0.5 ms, which is all that a cold process loses.
Computing intervals on first use would move their time out of the benchmark, and not out of a researcher's wait.

## What stands in the way

A partial needs three applies, a key exchange at each end, two signatures and their checks, and its share of a client's handshake. From the figures above, those alone are about 1.5 ms. The rest is spread over hundreds of small functions.
