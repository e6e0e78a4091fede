# A hospital's cost per partial

In [Burst](time-table-0.5.md) a partial costs about 7 ms in a hospital's three replicas, and the largest hospital's leader is 73% busy at under a third of Burst's rate.
The aim was 0.9 ms in saturation, as the hospitals' share of 2.4 ms, and a third of the stored bytes. **Three changes gained about a tenth of the CPU time and 21% of the bytes. Both aims are missed.**

## Where it goes

A sampling profiler ran in the leader of one hospital of 100 rows, at 100 runs a second and 30 ms from the hub, after the changes below. The machine was shared, so trust the proportions.

| Part of the leader | Share |
|---|--:|
| TLS, sockets, the event loop and the log's thread | 27% |
| Scheduling and padding the scan | 13% |
| Building and sending reports | 19% |
| Checking a pulled run, a third of it the signature that precedes an early debit | 12% |
| Applying the log | 11% |
| Raft | 7% |
| Pulls and the debit queue | 10% |

No function of the hospital's own logic takes over 2% by itself. A partial costs four times as much at this rate as in saturation, because it causes about four exchanges with cold caches: a pull, a commit, one or two reports, and a job.

## What each change gained

The four versions ran at the same time on real processes, three times: one hospital of 100 rows, a plain count, kept client connections, and a relay that added 30 ms. Cells have the leader and both followers together,
in CPU ms per partial. The first regime is 600 runs in 6 s, and the second 900 runs in 1 s. Other load made starts differ by more than the changes, so compare equal positions.

| Version | 100 runs a second | Wake-ups | Saturated | Stored, bytes | Logged, bytes |
|---|---|---|---|--:|--:|
| Before | 6.87, 7.07, 7.40 | 11.3, 15.6, 16.0 | 1.52, 1.70, 2.08 | 8,105 | 8,628 |
| 1. Less work per wake-up | 5.70, 7.09, 7.11 | 9.7, 14.0, 15.6 | 1.64, 1.66, 1.84 | 8,105 | 8,628 |
| 2. Certificates once, closures without runs | 5.98, 6.52, 6.99 | 9.8, 14.6, 16.0 | 1.38, 1.47, 1.76 | 6,422 | 7,626 |
| 3. Spaced batches | 5.16, 6.32, 6.49 | 8.8, 12.7, 13.0 | 1.44, 1.53, 1.62 | 6,422 | 7,626 |

Each cell is sorted. The bytes are from the state machine alone, for early debits of runs with 12 hospitals and 180 values, the mean of `benchmarks/validation`.

1. **A report's pass** built each claim three times or more, read the day for each, and queried the ledger even when nothing had changed. The day took 8% of a busy leader, mostly in `datetime`. The session id, the chain's start and the noise secret were read from SQLite for every pull or hold.
2. **A certificate** was about 410 bytes of each stored run, partial and closure. Rows now name it by its digest, and rows of format 5 stay as they are. A pulled closure no longer takes its run through the log, and the leader alone checks its form.
   If it lists a settled partial, replicas store it without decoding the run or the debit. Any other closure takes the former path, and a test compares the tables after both.
3. **Batches of holds** are a quarter of a report's duration apart, up to 10 ms.

A later, fourth change merges the waiting commands that raise one padding slot. In two bursts of 300 runs on real padded scans, a hospital's log had 349 such entries in place of 499, and its ledger 247 records of evidence in place of 381.
That is one trial each, and the CPU time was not measured.

## Spacing the exchanges

These figures are from the production code in the network simulation, without CPU time: one hospital, 30 ms to the hub, scans of 30 ms, and syncs of 2 ms. The script was `experiments/run_phases.py` of 70aff79d, with counters.
Each cell has commits, reports and pulls per run, and then the median wait in ms.

| Least interval | 100 runs a second | 340 runs a second |
|---|---|---|
| None | 1.47, 2.15, 1.06; 131 | 0.51, 0.76, 0.59; 137 |
| **Commits, 10 ms** | 1.02, 1.61, 1.06; 132 | 0.34, 0.57, 0.59; 136 |
| Reports, 5 ms | 1.51, 1.73, 1.08; 134 | 0.56, 0.59, 0.59; 139 |
| Reports, 10 ms | 1.53, 0.99, 1.06; 138 | 0.56, 0.30, 0.59; 144 |
| Commits and reports, 10 ms | 1.00, 0.99, 1.06; 142 | 0.33, 0.30, 0.59; 146 |
| Commits, and pulls 12 ms apart in place of 5 | 0.81, 1.18, 0.81; 138 | 0.26, 0.36, 0.31; 144 |

Only the first is nearly free: a run's second commit overlaps the receipt of its first. The others buy CPU time with waiting, which pays only once the hub's cost per report is the limit.
The interval follows the measured report, so that a near and idle hub gets almost none. In all of these a verdict followed its envelope after 41 ms, or 57 ms if the hub's syncs take 8 ms. So that interval is the hub's to keep short.

## Not done

- **One task per pull.** The task, timeout and retry loop of a run take 1 to 3% of the leader, and `compute_partial` needs a task per run anyway. The guess that they were a large part was wrong. Of the lookups of a run's debit before its hold, one remains.
- **An envelope in its receipt's report** would save a lone run 25 ms in simulation. A hub that leaks envelopes, followed by a restore of the hospital, could then pass the budget by one escrow window. The budget comes first, so early debits stay.
- **Resumed TLS sessions, one signature for many partials, and mypyc** gained 0.06 ms, 0.03 ms and 2% in earlier trials.

## What stands in the way

- **CPU time:** the number of exchanges, each of which takes about 0.5 ms of the leader. A pull and a report could be one call, and a follower's worker could get its job with the log's message.
- **A deep backlog:** the debit queue ranks all waiting holds for each batch. With 2,000 runs behind the window, a profile showed over twice the time for that as for applying their holds on one replica.
- **Bytes:** of the 6.4 kB, the envelope and its plaintext are 1.5 kB each. A third of the former total needs closed runs to keep only compressed values, and an envelope to be sealed again for a hub that has lost it. That changes what the release rule sends.

## With scan rounds and early debits

Everything here ran on real processes, on 32 cores with load averages of 15 to 135. Each hospital had 100 rows and answered a count at epsilon 0.003. Figures are CPU ms per partial.
**The target of 2.4 ms is missed, and by its own method nothing has been gained.** That method has 12 hospitals and 500 runs in 1 s on five cores. Its three bursts took 5.4, 4.7 and 6.7 ms in 0.5, and then 6.3, 6.3 and 7.4 ms now.
The versions ran once each, one after the other. Followers rose from 1.0 to 1.5 ms and workers from 0.7 to 1.1, probably through the messages of rounds. Five cores stretch that burst to about 7 s, so each hospital sees only 70 runs a second.

The cost depends far more on the rate than on any change:

| Load on one hospital | Leader | Both followers |
|---|--:|--:|
| 100 runs a second, 30 ms from the hub | 6.3 to 6.9 | 4.0 to 4.6 |
| 200 a second | 4.2 to 5.2 | 1.8 to 3.2 |
| 400 a second | 2.4 to 2.9 | 1.6 to 1.8 |
| 1,000 runs in 0.5 s | 1.1 to 1.2 | 0.7 to 0.9 |
| A backlog of 1,800 after a pause, near the hub | 0.67 | 0.46 |

The first four rows include tracing and the delay's relay, inside the leader. So on this machine a leader fills most of a core from 100 runs a second on, and its batches grow with the load.
The last row, from one start, allows about 1,500 partials a second, where Tenfold needs 2,000. Its worker took a further 0.51 ms.

At 100 runs a second a partial causes about 1,750 Python calls in the leader, and the interpreter takes 64% of the time. No function takes over 2%. The reports' modules and the scheduler's are the largest groups.

### What was tried

Up to four hospitals of one cluster each ran one variant, and answered the same runs at the same time. Times are medians, from a run's admission to its verdict.

| Variant | Leader's CPU time | Wait | Kept |
|---|---|---|---|
| No early debits, at 400 runs a second | 6 to 15% less | 6 to 29 ms less | No |
| The same at 100 to 200 a second | 6 to 17% less | At least 13 ms more | No |
| No early debit beyond 128 open runs, for 1,000 runs in 0.5 s | 1 to 12% less | Longer in three bursts of four | No |
| Without early debits, pulls 15 ms apart in place of 5 | 21 to 34% less | 11 to 28 ms more | No |
| Commits 20 ms apart in place of 10 | 3 to 15% less | From 7 ms less to 13 more, and 94 more in the largest burst | No |
| Reports 5 or 10 ms apart | Within 9%, in both directions | Within the noise | No |
| No spacing for holds with a partial | Within the noise | Within the noise | No |
| Early debits in at most half of the window, in simulated time | | 12 to 27 ms more | No |
| A lazy fair queue | See below | | **Yes** |

In simulated time, with 400 runs in 1 s, early debits save 37 to 48 ms, also when scans of 150 ms fill the window with them. On separate machines leaders were under half busy, so the wait counts for more than their CPU time.

The fair queue ranked every waiting hold for each batch. It now keeps a sorted backlog for each researcher and window, and merges them only as far as the batch goes.
With batches of 100, choosing a hold took 13 to 16, 18 to 27 and 63 to 93 µs behind 500, 2,000 and 8,000 others. It now takes 13 to 22 µs behind each. That is about 1% of a leader at 2,000.

### Bytes

A partial still takes 6.4 kB, for a target of 4.7. Keeping the envelope's symmetric key in place of the plaintext would save 1.5 kB, also in the log.
But the library's HPKE does not give out that key, and writing the key schedule by hand is not worth a quarter of a hospital's state.
