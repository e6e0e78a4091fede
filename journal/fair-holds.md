# Counts beside large results

## Problem

Holds and envelopes were taken oldest first, in entries of 1 MiB and reports of 2 MiB. A count that followed 200 runs of 10,000 groups waited for all of them.
The targets are 5 s for the large runs, and counts within 0.5 s of their time alone. **Neither is met.**

## Design

`FairQueue` ranks an item by its submission time, plus its researcher's queued and served bytes at 16 KiB a second. Small items of different researchers thus stay oldest first,
which keeps a burst's p99 low. A partial of 80 kB yields to later counts for at least 5 s, and never starves. Plain round robin was rejected by argument: a count would still wait
behind 200 researchers with one large run each.

A count also waits for the entry and the two reports in progress. So batches end at 128 KiB for 2 s after a small item. Always using that size would starve large results behind a slow fsync,
which is also why batches grow again once an item has waited 8 s.

## Measurements

`python -m benchmarks.burst --preset large-results-and-counts` has 12 hospitals, one client process that keeps its 200 results without building their rows, and another that submits 20 counts a second.
It ran on 8 cores that other work shared, so compare only within a pair. Counts alone took 0.13 to 0.22 s at the median.

| Pair | Design | Counts: p50, p99 in s | Large runs: p99 | CPU s |
|---|---|---|---|---|
| 1 | Oldest first, two bursts | 5.8, 7.3; 6.1, 7.9 | 8.3; 8.5 | 70; 75 |
| 1 | **Fair, with small batches** | 1.6, 2.3; 1.5, 2.2 | 11.4; 11.6 | 73; 75 |
| 2 | Fair, with large batches, one burst | 1.7, 2.5 | 7.4 | 82 |
| 2 | Fair, with fixed entries of 256 KiB and reports of 128 KiB | 0.7, 1.7 | 7.8 | 80 |

In the first pair the large runs got 3 s slower. The counts' CPU time now precedes them, but the other work on the machine varied too, and the pair does not separate the two.

## The bottleneck

The burst is bound by CPU time: 75 s needs 7.5 s of 10 cores. Owner replicas take 42 s, of which about 8 s write and read SQLite pages with their checksums, and 11 s are TLS and framing.
Every replica gets and stores both the plaintext and the envelope, at 8 bytes a value. One gateway and the client each take 4.5 s on a single core.

No order can fix that. The next steps would be to log the values once and derive the envelope from them, and to pack them in fewer bytes, chosen from public bounds. Neither was tried.
