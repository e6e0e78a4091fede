# The baselines, and how the benchmarks measure

The speed targets are ratios to a first version in which owners execute with DuckDB, and to Flower.
This entry records those versions' figures. All come from an otherwise idle virtual machine with 32
AMD EPYC cores, 126 GiB and an fsync of 0.3 to 0.4 ms. Each cell lists three separate starts.

| Commit | Tag | Owners execute with |
|---|---|---|
| 76c6042 | `baseline` | DuckDB, before any batching in the control plane |
| a5b4d2f | `baseline-full-sql` | DuckDB, with bounded memory and the first batching |
| b50670f | | the first, untuned engine |

## Overhead at `baseline`

`python -m benchmarks.overhead --rounds 1 --bursts 1 --flower-python FLOWER_VENV/bin/python`, on 12
cores, with the two systems in turn.

| | Riverbend | Flower 1.42, `start_server` |
|---|---|---|
| 500 runs at once, p99 | 8.81, 7.64, 8.83 s | 4.55, 4.28, 5.65 s |
| 500 runs at once, p50 | 7.19, 4.77, 6.03 s | 2.41, 2.29, 2.92 s |
| One run, median of 100 | 42.9, 29.7, 31.5 ms | 9.8, 9.7, 10.1 ms |

A burst took 89 to 103 CPU seconds: workers 41 to 49, owner replicas 37 to 41, hub replicas 8 to 9,
clients 2 and gateways 1.5. So an engine that cost nothing would only have halved the wait. Flower
gets one thread and queue per site, so that no site waits for another.

## Burst on 50 million rows at `baseline`

```
python -m benchmarks.steps prepare-data DATA --rows 5e7 --duckdb
python -m benchmarks.burst --rows 5e7 --bursts 1 --deadline 200 --check sample --data-directory DATA
```

p99 was 29.2, 25.2 and 27.2 s, and p50 21.9, 18.4 and 19.5 s. Workers took 637 to 737 CPU seconds,
and all other processes 135 to 145. Every run was complete and every ledger matched.

## Full Burst: `baseline-full-sql` against the engine

```
python -m benchmarks.steps prepare-data DATA --duckdb      # with a5b4d2f
python -m benchmarks.burst --bursts 1 --deadline 780 --sample-size 8 --data-directory DATA
```

The two commits alternated on the same data, and the engine ran a second burst after each first.
b50670f lacks two modules that its client imports for notebook display, so it ran with the
`src/riverbend/client/` of a5b4d2f. Generating 1.2 billion rows took 100 s and 42.8 GB (35.6 bytes
per row). DuckDB's own copy took a further 194 s and 18.2 GB.

| b50670f | First burst | Second burst |
|---|---|---|
| p99 | 10.29, 10.21, 9.20 s | 10.10, 10.25, 9.43 s |
| p50 | 7.61, 8.19, 6.35 s | 7.09, 6.97, 6.27 s |
| Maximum | 10.47, 10.27, 9.31 s | 10.17, 10.48, 9.52 s |
| Workers, CPU seconds | 267, 264, 239 | 257, 268, 250 |
| All other processes, CPU seconds | 63, 64, 55 | 61, 66, 61 |

All 12,050 partials of each start were within the noise bounds of their exact values, and the
ledgers matched. The 123 nodes started in 11 to 14 s and held 21 GB of private memory.

**The DuckDB side has no measured p99.** All three attempts lost their report:

| Attempt | Wall time | CPU seconds | End |
|---|---|---|---|
| 1 | 823 s | 25,694 | the value check could not fork (`EAGAIN`) |
| 2 | 900 s | 25,677 | stopped at the 15 minutes allowed per attempt |
| 3 | 821 s | 25,710 | as attempt 1 |

Only the end of the output was kept, and the traceback displaced the latencies. Each attempt used
all 32 cores for about 800 s, and the three totals agree within 0.2% although the engine's varied by
10%. That fits a burst that was still computing at its 780 s deadline. So the p99 is probably above
750 s, and the engine probably more than 70 times faster, but both are inferences. A measurement
needs a longer deadline (`--deadline 3000`) and, as the fork failure shows, `--check none`.

Two guesses were wrong. Scaling the 50-million-row CPU time gave about 470 s. That ignored the 450 MB
buffer pool and the statements of 2 million rows, which about 170 DuckDB workers need to fit in
memory; splitting alone cost 16% on 8 million rows (CPU time on a shared machine). And a warning
about failed thread creation in the small runs was taken as harmless. A process that has opened
DuckDB had 129 threads on 32 cores despite `threads = 1`, which is the likely cause of `EAGAIN`.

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
