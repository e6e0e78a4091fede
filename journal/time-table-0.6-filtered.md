# Where the time goes on separate machines, with filtered layouts

## The question

[The previous table](time-table-0.6-compiled.md) had a p99 of 1.3 to 2.1 s, most of it scans at the largest hospitals. Plans now read [filtered layouts](filtered-layouts.md), [pools](heavy-tiles.md) cost less and p more,
[rounds are balanced](balanced-rounds.md), and [connections are spread over the gateways](gateway-balance.md). What is the p99 now, also under faults and at ten times the load, and what is the largest wait?

**With `validation` the p99 was 0.61 to 0.90 s, against about 10 s for 0.5 on the same machines and a limit of 0.15 s. The target of 0.3 s is missed. With `evaluation` it was 2.0 to 3.7 s, which is hardly better than before.
Scans are no longer the largest part: a typical run spends 0.19 s in the queue, its round and padding, and 0.28 s on the path around them.**

## Method

Commit 4502f6d9 ran with default settings and tracing on the 128 machines of the previous table, with AVX-512. The rows were generated, and **tuning has seen both sets of statistics.**
Each set had one start with three bursts, and 0.5 had one start with one burst after them, so these are not three alternations. The load began when every hospital had derived its filtered layouts, which took the largest 82 s.
The hosts withheld 1% of the median machine's CPU time, and 21 to 53% of the worst one's.

Every run was complete, and the ledgers reconciled. The last 20 partials of 19 hospitals matched their exact values within noise. The other 21 checks passed their timeout of 40 s, and no value of `evaluation` was checked.

| Load | p50, s | p99, s |
|---|---|---|
| Burst, `validation` | 0.61, 0.46, 0.48 | **0.90, 0.63, 0.61** |
| The same mix as the first, after Tenfold | 0.54 | 0.71 |
| Burst, `evaluation` | 1.34, 1.36, 1.32 | 3.69, 1.99, 3.46 |
| Burst with 0.5, by client machine | 1.6 to 1.8 | 8.5 to 10.0 |
| 48 single runs: new connections; kept ones | 0.25; 0.19 | 0.41; 0.36 |
| Tenfold, none refused | 4.06 | 6.18 |

## Phases

Burst is the second burst of each set. These are the seconds after the first submission at which half of the hospitals, 90% and the last had finished a phase for all their runs.

| Phase | Burst | `evaluation` | Tenfold |
|---|---|---|---|
| Pulled | 1.14, 1.15, 1.16 | 1.18, 1.19, 1.19 | 5.0, 5.0, 5.0 |
| Scanned | 1.16, 1.24, 1.35 | 1.21, 1.88, 2.90 | 5.0, 5.1, 6.7 |
| Padded and added | 1.18, 1.30, 1.43 | 1.32, 2.43, 4.47 | 5.0, 5.1, 6.7 |
| Debited | 1.19, 1.30, 1.44 | 1.32, 2.43, 4.47 | 5.1, 6.4, 6.8 |
| Accepted by the hub | 1.26, 1.36, 1.49 | 1.37, 2.52, 4.55 | 5.2, 6.5, 7.1 |

One run's steps in ms, at the hospital that answered last. Pairs are the typical run and the slowest 1%.

| Step | Alone | Burst | `evaluation` | Tenfold |
|---|--:|--:|--:|--:|
| Connection | 89 | 80, 86 | 94, 98 | 145, 206 |
| Admission and pull | 28 | 49, 53 | 54, 50 | 559, 507 |
| Queue for a round | 5 | 74, 90 | **676, 1,123** | **1,304**, 578 |
| Scan | 11 | 56, 68 | 255, 491 | 229, 180 |
| Padding, and adding the parts | 45 | 61, 94 | 141, **769** | 203, 238 |
| Room in the escrow window | 1 | 15, 50 | 15, 17 | **1,296, 4,060** |
| Commit of the hold | 7 | 22, 32 | 15, 13 | 51, 39 |
| Receipt | 3 | 32, 84 | 38, 42 | 120, 75 |
| Envelope and closure | 37 | 54, 44 | 42, 35 | 104, 66 |
| Result | 27 | 24, 38 | 25, 29 | 38, 373 |

## What the machines did, up to the 90%

| | Burst | `evaluation` | Tenfold |
|---|--:|--:|--:|
| Hospitals' cores: workers; replicas; idle, % | 15; 9; 69 | 14; 5; 75 | 16; 6; 71 |
| The hub's cores: gateways; replicas; stolen; idle, % | 22; 8; 2; 58 | 14; 6; 25; 47 | 23; 8; 18; 44 |
| Disks busy: hospitals; hub, % | 2; 27 | 1; 28 | 1; 16 |
| Most sent: a hospital's machine; the hub's, Mbit/s | 31; 270 | 18; 198 | 86; 680 |
| CPU time per partial: scan; rest of the nodes with their idle cost, ms | 8.8; 11.3 | 17.4; 13.1 | 4.6; 4.4 |
| Envelope to verdict: p50; p99, ms | 60; 104 | 73; 119 | 175; 787 |
| A large hospital's scans, ns per row | 0.16 | 0.30 | 0.07 |
| Its workers: scans; messages; padding; free, % | 29; 13; 27; 30 | 22; 6; 15; 57 | 24; 9; 20; 46 |

## Why the last were last

In Burst they had more runs and rows, and their leaders' threads were 49 to 66% busy. They finished 0.23 s after the median hospital.
In `evaluation` one plan has a p of 0.84 ms. Its rounds hold a whole replica for up to 2.3 s, and ordinary runs queue for the others. In Tenfold the hub admitted runs for 5 s, and its slow verdicts kept the largest hospitals' windows full.

## Faults

Each is one burst of the same start, with the fault at the hub or the largest hospital. Without one the p99 was 0.71 s. Every run was complete. [The entry on faults](faults-0.6.md) has an earlier series.

| Fault | p99, s | Added | Target |
|---|--:|--:|--:|
| The hub's leader killed; paused | 1.26; 1.16 | 0.56; 0.46 | 0.25; 0.5 |
| The hospital's leader killed; paused | 1.95; 1.68 | 1.24; 0.97 | 0.25; 0.5 |
| A worker paused | 0.78 | 0.07 | 0.15 |
| A follower ten times slower | 1.71 | 1.00 | 0.15 |
| The hospital killed, and restarted after 1 s | 4.53 | 3.83 | 3 |
| The hospital loses power for 3 s | 18.6 | 17.8 | 9 |

At af1f4d02, where a burst took 1.59 s, the hub's power loss added 7.1 s for a target of 6, and its wait after a power loss has since grown by 0.5 s. A slow leader of the hospital handed over after 2.6 s, and added nothing.
The hospital's power loss then left 344 runs incomplete, before its replicas divided the derivation of their tiles. Cut-offs, slow disks and data beyond memory were not measured.

## Steps on the way

Each is one start on other machines, so only large differences count.

| Commit | What it added | Stolen: median; worst, % | p99, s | Tenfold, s |
|---|---|---|---|--:|
| 573900e8 | Filtered layouts, pools in p, spread gateways | 0; 27 | 0.90 to 1.08 | 8.0 |
| af1f4d02 | Finer parts, a merge for `EXISTS`, deferred rows at the hub | 5; 51 | 1.59 to 1.82 | 10.3 |
| 4502f6d9 | A follower's next round starts with its reply | 1; 42 | 0.61 to 0.90 | 6.2 |

The second start's hosts took 12% of the hub's time. Verdicts then took 100 ms in place of 60, and the slowest runs waited 1 s for the window. So Burst depends on the hub's hosts more than on any of these changes.

## What stands between Burst and 0.3 s, in order

1. **The path around the workers takes 0.28 s,** and 0.39 s for the slowest runs. It has five of the hub's syncs, and the window is nearly full at this rate. Even free scans would miss the target.
2. **Padding follows p, whose median is 24 µs.** [A lower p would reopen leaks](heavy-tiles.md). A lone run pads for 45 ms, and a large hospital's workers pad as long as they scan.
3. **Sorts and searches have a p of 0.1 to 1.3 ms.** One such plan among the statistics triples the p99, so fresh statistics are more likely to give the figure of `evaluation` than that of `validation`.
4. **Filtered layouts need spare memory and an idle moment.** The largest hospital holds about 12, so a burst over more statistics, or over new ones, scans two to three times as much.
5. **The hub's knee is below 1,500 runs a second** ([Thousand](thousand.md)), which limits Tenfold.

## One machine

Commit c2ac76f7 and 0.5 alternated three times on an idle machine with 32 AMD EPYC cores, with two bursts of `validation` each. Every run was complete, and the ledgers reconciled. No value was checked.

| | Prepared after, s | p99, s | CPU s of a burst |
|---|---|---|---|
| 0.5 | 39 to 64 | 9.1 to 10.7 | 231 to 302 |
| 0.6 | 195 to 205 | 8.9 to 11.0 | 223 to 266 |

**So 0.6 is no faster there, for a target of four times, and prepares four times as long.** No node has memory for filtered layouts, and a scan takes 24 ms. Four times faster would allow 10 ms for a whole partial, and the nodes' other work takes 17.

The previous table's start did not finish at all. These causes were removed, and were not measured apart:

- The timeouts of compilers and forks counted waits for a core, and one timeout stopped a worker's compiler for 10 minutes.
- Sealing a chunk can fail with `EBUSY` while the kernel holds a page, and any `OSError` counted as damage. That this was the error behind the withdrawn snapshots is inferred.
- Each new plan started another derivation of the same segment.
- A late part moved to a replica without its segments, which evicted its own, so all three kept loading. At a quarter of the size, 83 of 150 runs were then late.

For most of the preparation only 2 to 5 cores are busy. The likely cause is the padding of loads, which rises to 3 to 11 times on a saturated machine.

## First estimates on small snapshots

The fault test under Mixed then failed twice. A median over pairs had a first estimate of 23 s for a segment, since its kernel has one lane, and the test's snapshots have 3,000 rows.
With a margin of 24 s, one run was padded up to its deadline, and the hub refused the next. A small snapshot, whose class its loads already show, now gets a sixteenth of a long estimate.
