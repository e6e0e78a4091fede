# Comparing with 0.1 on separate machines

## Problem

Burst on separate machines had been timed once, on the examples, without 0.1 beside it. Its p99 of 0.90 to 1.06 s looked like 0.1's.
Three things made that comparison unequal or too easy:

- 20 of the 40 examples had changed since 0.1, and the engine had been tuned on them.
- No synthetic patient had over 1,500 rows.
- The benchmark drew epsilon up to 0.02, although Burst is defined up to 0.05. Twice as many holds fitted in the escrow allowance.

## Decision

| Question | Options | Chosen |
|---|---|---|
| Equal request files | An option, which 0.1 lacks; copying them over `examples/` in both checkouts | The copy, by `benchmarks/prepare_comparison.sh`. `--request-directory` serves the current release alone. |
| Patients with thousands of rows | Importing them, which takes 0.1 927 s per 114 million rows; a new default of the generator, which changes every dataset; the same edit of both generators | The edit. It adds about one patient of 2,000 to 6,000 rows per million. On 5 million rows both releases had the same patient count, largest patients and first 20,000 rows. |
| Alternation | Both networks running at once; a new start from empty logs each time, on the same snapshots | New starts, since the first burst counts. Each takes a minute. |
| Installing on 125 machines | A tree of libraries, 165 s; one compressed archive of 108 MB | The archive: 35 s, with 0.1's OpenDP included |
| Starting load machines together | Fixed times, which were missed once and otherwise left the machines idle; a barrier | The barrier, now also in `benchmarks.hub` |

## Where the time went

Wrappers around the leader's and the client's methods logged each run's steps, on clocks that were aligned before each start.
They depend on private names, and are not kept. `steps load` prints a coarser breakdown from the ledgers. The table has means in ms over
the slowest 5% of each burst, at the hospital that answered last, with `benchmarks/holdout`. Each commit ran once, on other machines.

| Step | bdc28d6, 3 bursts | f442037, 4 bursts | Single runs at f442037, all | Network alone |
|---|--:|--:|--:|--:|
| Connection | 81 to 84 | 70 to 81 | 74 | 60 |
| Admission | 17 to 19 | 17 to 18 | 16 | 15 |
| Pull | 56 to 95 | 43 to 49 | 28 | 15 |
| Queue for a worker | 1,450 to 2,040 | 69 to 361 | 1 | |
| Scan and padding | 260 to 345 | 146 to 223 | 35 | |
| Room in the escrow allowance | 1 to 3 | 4 to 213 | 1 | |
| Commit of the hold | 8 to 11 | 8 to 12 | 7 | 2 |
| Report and result | 50 to 58 | 49 to 101 | 65 | 30 |
| p99 of the burst, s | 1.97, 2.83, 2.10 | 0.65, 0.62, 0.67, 0.80 | Median 0.222 | 0.12 |

- With equal inputs, bdc28d6 was two to three times slower than 0.1, which took about 1.0 s on the same machines. The earlier figure had hidden that.
- The queue was at the hospital with 149 million rows. Its 405 runs cost 27 to 35 CPU s, and only 10 to 12 of its 24 workers had a task while 150 to 230 runs
  waited. By f442037 they cost 15 to 18 CPU s, and 16 to 18 workers had a task.
- The bottleneck then moved, in one burst of four, to the escrow allowance. It admits about 36 holds at a time, so a round trip of 96 ms from report to verdict
  limits a hospital to under 400 runs per second.
- The guess that a lost hospital leader costs an election was wrong. A killed leader's successor had a hub session after 0.10 to 0.16 s, and a paused one's after 0.34 s.
  The slowest runs then queued for 1.1 s at f442037, and 3.8 s at bdc28d6, because a third of the workers were gone with the leader.

## The unseen statistics

A model wrote `benchmarks/unseen` from the SQL reference, without reading the engine. Before commit 903692f the files were only compiled, by both releases, and none
was changed. [Performance](earlier-figures.md#one-machine-per-node) has the figures.

- The holdout had given 0.57 to 0.69 s at 8f6d1b3, and predicted a clear gain. On the unseen set the median improved by a quarter, but the tail did not reliably.
- One of the 40, a self-controlled risk interval study, takes 3 to 13 s where 0.1 took under 0.9 s. It takes 6 to 8 s alone, and a burst on 200,000 rows also took 8 s, so the
  cause is the padding of pair plans rather than the scan. With exactly 1% of the runs it stays out of the p99, and with 2% it is the p99. The other runs of those bursts are slower too.
- 0.1 became faster with each start, from 0.95 to 0.76 s. The cause is unknown. The hub alone was being measured on other machines meanwhile, which may share hosts with these.

## Thousand

| Commit | The hub alone on 8 machines, p99 in s | On 3 | With 3,000 hospital nodes |
|---|---|---|---|
| d8d1466 | 10.2, with 8 statistics | 15.6 | 15 to 16 s without added delay; 6 runs refused although they fitted |
| 8f6d1b3, two of the load machines | 13.8, 14.4 | 18.5, 29.7 | |
| 79d1760 | 13.0, 13.9; 3 runs refused | 16.1, 17.7 | |
| 903692f | 12.1, 11.2 | 14.5, 31.3 | 18.9 s with 30 ms between sites; none refused |

Each row had other machines, so no gain or loss is shown. On 8 machines every replica's thread was 86 to 99% busy, and the gateways under 55%. On 3, clients held 1.7 connections
per run. Both runs with hospitals replaced some workers as silent, 40 and 5; the 40 were replaced while 97 nodes per machine verified 1,000 approvals per request.

## Campaigns at a811980

| Campaign | Result |
|---|---|
| Network simulation, seeds 0 to 99,999 | Three failures: 73018 and 83612, "a read exceeds the budget"; 98706, "a restore undid the reduction of a budget". Every rare path was reached. |
| Neighbours, seeds 1144 to 1179: 21,336 cases | No failure |
| [A history under Burst](../docs/fault-testing.md#another-deployment) | No violation. One hospital replica missed the update, and ran 903692f. |

## What went wrong

- The first full-size history was void. The tap's line had been added to each `node.toml` without a sync, so the power loss emptied those files and 20 hospitals never returned.
- Two series of faults were lost, because the load missed a fixed start time. `--statistics '[!v]*'` had not excluded the pair plan, since patterns also match categories.
  That left one burst per fault, and no machine time for Growth with real hospitals.
