# The traffic of Burst

Background and method: [The baselines, and how the benchmarks measure](baseline.md).

## Choices in the workload

- **Hospitals are drawn in proportion to their rows.** A partial then reads 55 million rows on
  average, not the 30 million of the mean hospital, so a burst is 1.8 times the work of a uniform
  draw. 80% of runs read 12 hospitals, 15% read 3, and 5% read all.
- **Statistics and researchers follow Zipf's law.** Each category has exactly its share of runs. A
  researcher collaborates on one statistic, so no request lists all 2,000.
- **Each burst starts with a new dataset's limits**: a budget of spent + 10 and an escrow allowance
  of 1. Raising only the budget would also raise the default allowance, which is a tenth of it.
- **Values are checked from the ledger.** The load generator compares its partials with the ledgers,
  and the ledgers are compared with the snapshots. So a hospital can be checked on its own machine.
- **A bound of 30 noise scales per value misses small errors**, so the mean noise magnitude must also
  be one scale. It was 0.999 in the full Burst. That also finds missing noise.

## Seed 0 is a favourable draw

All tuning used traffic seed 0. Seeds 11 and 12, first tried on the final code, make other statistics popular. Their
workers used 97 to 131 CPU s, against 78 to 86 for seed 0 in the same minutes, and p99 was 3.9 to 4.9 s. The machine was
slow then: about an hour earlier seed 0 had taken 56 to 62 CPU s. Tuning should have averaged over seeds. The dearest
statistics read 80 to 160 MB per partial, so the next gain is in the layout.

## Tuning over many mixes

Each burst of the benchmark now has its own seed, and the engine is tuned on the plain mean and the maximum of all
examples. On the AVX2 machine, the code before that work (e128467) alternated three times with 43d54a3, halfway through it:

| Seed | 11 | 12 | 0 | 1 | 2 |
|---|---|---|---|---|---|
| Before: p99, s | 7.9, 5.1, 5.8 | 9.5, 5.7, 6.0 | 5.0, 3.2, 3.5 | 6.0, 3.9, 4.6 | 6.3, 7.1, 7.6 |
| Halfway: p99, s | 4.3, 5.0, 3.2 | 4.4, 5.3, 3.5 | 2.7, 3.5, 2.1 | 3.3, 2.6, 3.5 | 4.1, 4.3, 4.5 |

The median fell to 0.69 of its value. That host was busy: its cores waited 74 to 337 s per start. On it or another like
it, d6219ef, which has most of the remaining changes, took 4.4 s for seeds 11, 12 and 2. The final figures in
`docs/performance.md` (2.7 to 3.8 s for those seeds) come from a host whose cores waited under 3 s per start. So a part of
that last difference is the host and not the code, and the same holds for the AVX2 mean per partial, which went from 17.2 to
5.9 ms between two machines. Versions that were time-sliced on one core show 23 to 32% less CPU
([engine-execution.md](engine-execution.md)).
