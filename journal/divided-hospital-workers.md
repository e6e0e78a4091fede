# Workers for a hospital that divides its segments

## Problem

The slowest runs of a full-size Burst all waited for one hospital, seconds after the cores had become idle. A trace of every job (`benchmarks/unseen`, seed 7,
traffic seed 101, 32 cores that other programs used too) showed that it was not the largest hospital, but the smallest whose replicas divide its segments.

| Hospital | Workers | Divided | Runs | Scans' CPU s | Padded s | Last job, s |
|---|---|---|---|---|---|---|
| 03 | 3 | no | 176 | 1.7 | 6.2 | 5.9 |
| 05 | 3 | yes | 243 | 3.6 | 21.9 | 12.6 |
| 38 | 6 | yes | 316 | 6.4 | 35.5 | 11.3 |
| 17 | 15 | yes | 399 | 17.3 | 71.3 | 9.7 |

A margin is about 30 ms per run, whatever the rows, and a divided hospital pays it on all three replicas. `cluster up` gave out workers by rows
alone, so hospital 05 had 7.3 s of padding on each. The other suspects were small: all hospitals had 14 hedges, no interrupt and no measurement, and no margin passed 0.1 s.

## Options

- **Hold all segments on each replica.** The machine has no memory left for that.
- **Free a worker before its padded time.** The next job's start would show the scan's real time.
- **Larger batches.** Each distinct run adds its own margin, so they save none.
- **More workers.** They are idle during padding, so they cost memory and cold caches, but no cores. This was chosen.

The production scheduler on modelled workers with dedicated cores (`tests/simulation/hospital_model.py`) gave these p99 in seconds, as the range of three seeds. Each hospital had the run count and CPU time above.

| Further workers per replica | 05 | 38 | 17 |
|---|---|---|---|
| 0 | 6.1 to 7.2 | 4.2 to 4.9 | 3.0 to 3.1 |
| 1 | 2.6 to 3.0 | 2.4 to 3.0 | 2.2 to 2.5 |
| 2 | 1.4 to 1.9 | 1.6 to 2.0 | 1.9 |
| 3 | 0.8 to 1.2 | 1.1 to 1.3 | 1.4 to 1.6 |
| 4 | 0.5 to 0.6 | 0.8 to 1.1 | 1.2 to 1.4 |

Real jobs took about twice their padded time, because they waited for cores. Three further workers keep that below the 5 s or so of CPU work that Burst has for each core.
They add 90 processes and about 3 GB.

## What remains

A small cluster has the same limit without any division. 120 `omop` runs on three hospitals of 0.7 million rows took 7.2 s: each hospital had 0.3 CPU s of scans, 17 s of
padding and three workers. One plan with a margin of 0.45 s caused half of that. More workers there would raise the memory of every idle demo node.

## With rounds

A [round](scan-rounds.md) pads its whole node once, so further workers no longer overlap margins. They only divide scans further, plan every statistic again and raise the number of concurrent loads. They were removed.
