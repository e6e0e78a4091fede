# Timeouts that follow the link

## Problem

Every timeout between a hospital and the hub was a constant that suited a fast link. Past it, throughput collapsed, and at a round
trip of 1.1 s the hospital still called itself healthy.

All figures are single trials of 500 runs in 1 s, with equal parameters, the default policy and deadline, and 3 hospitals of 3,000
rows. One hospital's link passes through a proxy that changes its delay or rate 3 s before the burst. The 8 cores were shared with
other work, at load averages of 20 to 200 on 32 cores. Each history passed a check of answers and ledgers.

| Condition | Complete before | With one estimator | With the later changes below |
|---|--:|--:|--:|
| Round trip of 1.1 s, 5 single runs | 0 | 5 | 5 |
| Round trip of 1.1 s, the burst | | 414, 197 | 500 |
| 256 kbit/s | 1 | 460, 451 | 498 |
| 128 kbit/s | | 0, 137 | 201 |
| 64 kbit/s | | 0 | 92 |
| An fsync of 500 ms on every hub disk | 95 | 383, 404 | 500, 489 |

## Decision

`LinkEstimator` measures a session's pulls and reports. Freshness, timeouts, hedge delays, download sizes and health checks all read it.

- A duration counts only after two calls that did not overlap. Otherwise the eight replies that one pause has delayed would make a stale hub look fresh.
- Outstanding pulls ask for two round trips and half a second of the measured rate. A narrow link's own queue must not count as
  round trip, or the window would enlarge itself.
- A hedge waits for the time that pings spend in the link's queue.

## What the traces showed next

| Finding | Change |
|---|---|
| A TLS record of 16 KiB gives no plaintext for 1 s at 128 kbit/s. That looked like silence, and caused hedges and two changes of leader. | An incomplete record counts as progress. |
| The minimum window of 32 KiB queued 2 s of runs before each verdict. | It is a quarter of that once a message has arrived slowly. A low rate alone is no evidence, since a process that waits for a core measures one too. |
| The link carried expired runs for 10 s after the burst. | Under a backlog, a pull skips the runs that are too late. |
| A busy link gave no idle sample, so a round trip that had risen to 1.1 s was still taken as 2 ms. | Every sample counts unless the link is narrow. A rise below 0.15 s is ignored, because more pulls would worsen a lack of CPU time. |
| With one report at a time, a slow hub got receipts and envelopes in turns. | A second report may leave while the escrow window is over half full. Alone, this gave 500 in place of 404. |

We guessed that the blob stores' fixed suspicion of 0.3 s cost time on slow disks. With 1.5 s, p99 was 29.0 s against 27.7 s, so it stayed.

## Remaining limits

A run needs about 0.9 kB of download and 1.4 kB of upload. So 30 s allow about 690 runs at 256 kbit/s, 340 at 128 and 170 at 64. The
two narrowest links reach under 60% of that, against a target of 80%. Their download also carries each run a second time with its
closure, about 1.7 kB, and the last seconds before the deadline are unused. Sending certificates once per connection was not tried.

Distance and slow disks are bound by the escrow window: this burst fills it 13 times, and each takes one report.
