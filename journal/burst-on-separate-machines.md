# Burst on separate machines

## Question

This release has never run on separate machines, and on one machine Burst is bound by CPU, which hides every other wait.
With one machine per node and 30 ms between sites, what are the p99 of Burst, the wait of a single run and the cost of each fault?
Where do the slowest runs spend their time: in padding, the escrow window, scans, loads or round trips?

## Method

Commit 47953c26 ran once, from empty logs, on the machines and data that [Performance](../docs/performance.md#one-machine-per-node) describes.
By descending size, 5 hospitals had 8 cores per node, 3 had 6, 5 had 4, 15 had 2 and 12 had 1. Only the hub's links were delayed.
Wrappers in the hospitals' leaders logged each run's steps and each scan's elapsed and padded time during all the measurements. They depend on private names, and are not kept.
Clocks agreed only within tens of milliseconds, so the pull is added to the report and the result.

## The bottleneck is padded worker time at the largest hospital

These are means in ms over the slowest 5% of a burst, or over all 30 single runs, at the hospital that held its partial last.

| Step | Burst 1 | 2 | 3 | 12 | Single runs |
|---|--:|--:|--:|--:|--:|
| Connection and admission | 185 | 185 | 120 | 130 | 112 |
| Queue for a worker, scan and padding | 5,152 | 5,468 | 5,994 | 10,187 | 246 |
| Room for the hold, and its commit | 225 | 32 | 34 | 24 | 14 |
| Pull, receipt, room for the envelope, report and result | 202 | 155 | 177 | 162 | 127 |

Most of those runs waited for the hospital with 150 million rows and 24 workers. The others waited for hospitals with 20 or 25 million rows and 6 workers.
The next table sums the largest hospital's scans. Bursts 7 to 9 had an `escrow_allowance` of 10 in place of 0.5. The traffic seeds 411, 412 and 413 repeat.

| Burst | 1 | 2 | 3 | 4 | 5 | 6 | 7 | 8 | 9 | 10 | 11 | 12 |
|---|--:|--:|--:|--:|--:|--:|--:|--:|--:|--:|--:|--:|
| p99 of all runs, s | 5.8 | 6.1 | 6.5 | 7.2 | 7.9 | 7.4 | 7.8 | 9.2 | 8.3 | 9.4 | 10.3 | 10.7 |
| p95 of the queue for a worker, s | 4.9 | 4.9 | 5.4 | 6.2 | 6.4 | 6.2 | 6.5 | 7.6 | 6.6 | 8.0 | 8.9 | 9.4 |
| Elapsed time of scans, s | 72 | 61 | 64 | 77 | 71 | 61 | 64 | 60 | 58 | 62 | 57 | 57 |
| Their padded time, s | 139 | 145 | 157 | 176 | 183 | 179 | 190 | 201 | 190 | 204 | 209 | 221 |
| Sum of the noise scales w, s | 4.1 | 4.9 | 5.0 | 5.5 | 6.3 | 6.2 | 6.3 | 7.0 | 6.8 | 6.9 | 7.5 | 7.8 |
| Median w / p | 12 | 19 | 24 | 26 | 29 | 31 | 32 | 30 | 33 | 34 | 33 | 38 |
| Overruns | 91 | 21 | 13 | 12 | 8 | 3 | 0 | 3 | 2 | 5 | 2 | 12 |

- **Padding keeps the workers idle for half of their occupied time at first, and three quarters after 12 bursts.** On one machine other nodes use the idle cores, which hid this.
- **Later bursts are slower, although their scans are not.** Overruns spend [evidence](timing-evidence.md), which widens w for the rest of the budget year.
  At 9 to 13 times w, margins explain about 70 to 100 s of the last burst's 164 s of padding. The rest is presumably estimates above the mean scan, since overruns raise them.
- **Scans are hardly shared.** A scan served 1.0 to 1.1 runs, although one statistic has 69 of a burst's runs. The cause was not examined; the margin grows with a batch's run count.
- **The wider escrow allowance gained nothing.** Its bursts lie on the trend of the others, and the steps after the scan were no shorter.
- **Loads are no limit.** All else that occupied a worker, including dispatch and sealing, took 6 to 10 s per burst.
- **A single run would miss 0.17 s even without a scan.** Its other steps take 0.25 s, against 0.12 s for four round trips. The largest hospital's scans took 2.8 s, padded to 7.2 s.

## Roofline

The last run arrives after 1 s, and needs 0.25 s outside the workers. So a p99 of 0.4 s allows 24 workers about 28 s of padded time.
The scans alone take 57 to 77 s, so without any padding the p99 would still be about 1.6 to 2.5 s. Both have to shrink. None of these options was tried:

| Option | Estimated effect | Obstacle |
|---|---|---|
| Two or three workers per core, so that one scans while another is padded | Towards 2 s | Scans then delay each other, which causes overruns and needs its own privacy argument |
| Fewer overruns in a dataset's first burst, whose estimates start at 0 | w stays nearer its first value | An estimate may use only public or noised times |
| Sharing scans while the queue is long | Fewer scans | The margin is linear in the run count |
| Cores in proportion to work | The largest hospital has 6% of the cores and 20% of the scan time | Needs nodes with over 8 cores, and the other large hospitals are the next limit |

## What went wrong

- The engine had been tuned on `benchmarks/evaluation` by this commit, so only the data and the traffic were unseen.
- The bursts with killed and paused leaders did not run. Their start time was fixed before a slow copy to the machines, so `load` and `faults` both refused it as past.
  [That had happened before](comparison-on-separate-machines.md#what-went-wrong): `faults` should take its time from the barrier. A difference of 0.2 s would anyway not show between bursts that differ by 1 s.
- A second check of values, after the partitions, finished at 39 hospitals without a problem. The last one had no result within a timeout of 35 s.
