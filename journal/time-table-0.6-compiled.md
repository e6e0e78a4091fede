# Where the time goes on separate machines, with compiled scans and rounds

## The question

[The previous table](time-table-0.6.md) had a p99 of 2.9 to 6.5 s, most of it in the queue for a worker. Compiled scans and rounds are now the default, heavy tiles cost less, and a round's runs share one pass.
One machine runs out of CPU time before it shows any wait. So what is Burst's p99 on separate machines now, and which wait is the largest?

**The p99 is 1.3 to 2.1 s, against 17 to 24 s for 0.5 on the same machines and a limit of 0.16 s. The target of 0.3 s is missed. Three or four large hospitals are short of CPU time for scans,
while 59% of all hospitals' cores are idle. With `evaluation` the p99 is 2.8 to 4.5 s.**

## Method

Commit 3bfe17e6 ran with default settings on 128 virtual machines with 398 cores that have AVX-512. They were those of the previous table, except that the researchers had five machines of 7 cores, with six load processes each.
The statistics were `benchmarks/validation`, **which tuning has seen**, and the rows were generated, not imported. Each start was a new cluster, and the two releases alternated.
Each start of 0.6 had three bursts, with the traffic seeds 411 to 413. Each start of 0.5 had one burst, with one of those seeds.

Every run was complete, and every ledger reconciled. In each start of 0.6, the last 40 partials of each hospital matched the engine's exact values within noise, 6,320 in all. Of those for `evaluation`, 38 also matched DuckDB's.
That start omits the two largest hospitals, whose check passed its timeout. The hosts withheld up to 1% of the median machine's CPU time, and 17 to 34% of the worst one's.

## The wait and its limit

The limit is five round trips of 31 ms and four syncs.

| Start | Release | p50, s | p99, s |
|--:|---|---|---|
| 1 | 0.6; a node of the largest hospital lost 26 to 34% | 1.20, 0.98, 1.30 | **1.81, 1.90, 2.06** |
| 2 | 0.5 | 3.47 | 16.6 |
| 3 | 0.6, traced | 1.07, 0.89, 0.96 | **1.44, 1.43, 1.47** |
| 4 | 0.5 | 3.78 | 16.7 |
| 5 | 0.6 | 0.95, 0.89, 0.86 | **1.46, 1.25, 1.45** |
| 6 | 0.5 | 2.52 | 24.3 |
| 7 | 0.6 with `evaluation`, traced | 2.17, 1.85, 2.22 | 4.50, 2.81, 3.75 |

Of 48 single runs, the median took 0.24 s on a new connection and 0.18 s on a kept one, and the slowest 0.40 and 0.29 s. The limits are 0.16 and 0.10 s.
Tenfold ran once, in start 3. No run was refused, the p50 was 6.9 s and the p99 14.6 s.

## Phases

This and the next section have the second burst of start 3. These are the seconds after the first submission at which half of the hospitals, 90% and the last had finished a phase for all their runs.

| Phase | Burst | Tenfold |
|---|---|---|
| Pulled | 1.17, 1.17, 1.18 | 4.5, 4.5, 4.6 |
| Scanned | 1.22, 1.52, 2.04 | 4.6, 11.8, 15.9 |
| Padded and added | 1.24, 1.56, 2.06 | 4.6, 11.9, 16.1 |
| Debited | 1.25, 1.57, 2.12 | 4.6, 11.9, 16.1 |
| Accepted by the hub | 1.32, 1.64, 2.20 | 4.7, 12.0, 16.2 |

One run's steps in ms, at the hospital that answered last. Pairs are the typical run and the slowest 1%.

| Step | Alone | Burst | `evaluation` | Tenfold |
|---|--:|--:|--:|--:|
| Connection | 88 | 88, 95 | 87, 90 | 138, 163 |
| Admission and pull | 27 | 50, 53 | 62, 53 | 405, 2,622 |
| Queue for a round | 5 | **203, 752** | **1,038, 1,807** | **5,560, 11,645** |
| Scan | 21 | **336, 285** | 403, 538 | 395, 280 |
| Padding, and adding the parts | 24 | 53, 94 | 130, 360 | 80, 60 |
| Room in the escrow window | 1 | 32, 13 | 13, 2 | 11, 2 |
| Commit of the hold | 9 | 14, 27 | 13, 7 | 25, 13 |
| Receipt | 8 | 46, 44 | 43, 41 | 66, 44 |
| Envelope and closure | 30 | 46, 37 | 36, 35 | 69, 48 |
| Result | 33 | 27, 53 | 31, 28 | 33, 43 |

## What the machines did, up to the 90%

| | Burst | `evaluation` | Tenfold |
|---|--:|--:|--:|
| Hospitals' cores: workers; replicas; idle, % | 28; 8; 59 | 24; 4; 67 | 34; 5; 57 |
| The hub's cores: gateways; replicas; stolen; idle, % | 17; 8; 8; 57 | 11; 6; 5; 71 | 16; 8; 8; 60 |
| Disks busy: hospitals; hub, % | 1; 21 | 1; 16 | 1; 12 |
| Most sent: a hospital's machine; the hub's, Mbit/s | 22; 212 | 14; 135 | 41; 368 |
| CPU time per partial: scan; rest of the nodes with their idle cost, ms | 24; 12 | 41; 13 | 23; 6.4 |
| Envelope to verdict: p50; p99, ms | 75; 144 | 55; 114 | 146; 889 |
| The largest hospital's scans, ns per row | 0.40 | 0.64 | 0.34 |
| Its workers: scans; off core; waiting for the round's last worker, and messages; padding; free, % | 46; 5; 20; 9; 20 | 41; 3; 21; 16; 18 | 55; 5; 21; 8; 11 |

## Why the last were last

They had more work. The largest hospital scans 61 billion rows, which is 25 CPU s on 24 cores, while its runs arrive within 1 s. Its workers scan for only half of their time, so it needs 2 s.
The median hospital finishes 0.15 s after its last pull. A slow machine adds to that only at a large hospital, as the first start suggests.

## Steps on the way

Each is one traced start on other machines of the same sizes, so only large differences count. The entries on [heavy tiles](heavy-tiles.md), [compiled scans](compiled-default.md), [rounds](scan-rounds.md) and [the run path](run-latency.md) have the single changes.

| Commit | What it added | Instructions | p99, s | Scan, ms per partial | Tenfold refused |
|---|---|---|---|--:|--:|
| fdaefa5f | Both switches, as in the previous table | AVX-512 | 2.9 to 4.4 | 38 | 60% |
| 12af8f0e | The pool of heavy patients, and shared passes | AVX-512 | 1.6 to 1.9 | 21 | |
| 6dca7204 | Rounds that fit bursts, and admission by cost | AVX2 | 1.9 to 2.0 | 32 | 19% |
| 37f0eff9 | Repairs of p, and a measured speed for admission | AVX-512 | 1.1 to 1.6 | 22 | 4.6% |
| 3bfe17e6 | Thresholds of heavy tiles at 1/80, and further repairs of p | AVX-512 | 1.3 to 2.1 | 24 | 0 |

## What stands between Burst and 0.3 s, in order

1. **Rows read.** At half load the largest hospital may spend 0.2 ns per row, and it spends 0.40. About a third of that is the fixed time of heavy tiles, and the kernels are bound by instructions.
   A compiled scan thus costs about what an interpreted one did, 24 against 27 ms, and the gain came from less padding. Tenfold's 3 s need 0.06 ns or less. Tuning kernels will not give that.
   A run has to read fewer rows, for example from tiles or per-patient columns that are derived for each approved request.
2. **Half of the workers' time is not scans.** A round waits for its last worker, and 13 to 40 ms pass between two rounds. Rounds of 0.3 s also set the least wait of a run in a backlog.
3. **The path outside the workers takes 0.30 s in a burst,** and 0.20 s alone. That is the whole target. An admission takes the hub 21 ms at the peak and 8 ms otherwise, and a typical run then waits 32 ms for the window and 46 ms for its receipt.
4. **Admission in Tenfold.** The slowest runs wait up to 3 s for it. Refusals ended in the one trial here, but its largest hospital needed 16 s of the 22.5 s that admission allows.

## One machine

**On one machine of 32 cores, 0.6 is worse than 0.5.** In three alternations on an idle machine without AVX-512, 0.5 finished two bursts in 77 to 108 s, with a p99 of 7.9 to 14.1 s. Commit 63dba316 passed a timeout of 240 s each time, with no figure.

One further start, on a machine with AVX-512, had not begun its first burst 150 s after its nodes had started. All 120 nodes derive tiles and compile at once, and the load average passed 180.
43 compilations passed their timeout of 6 s. Each pauses its worker's compiler for 10 minutes, so 1,674 further compilations were not tried, and those plans need the interpreter's arrays beside the tiles. The nodes had 106 GB in use.
Ten templates missed the 5 s for a fork, and 25 nodes withdrew an intact snapshot as damaged. The likely cause is that a failed load counts any `OSError` as damage, also one of the process that derives tiles. That is not confirmed.

The timeouts count elapsed time, where they should count CPU time. None of this is repaired. Separate machines did not show it, and no start at full size on one machine had been tried since the defaults changed.
