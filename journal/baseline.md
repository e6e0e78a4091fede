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

**This comparison gave no DuckDB p99** (the next section has a bound). All three attempts lost their
report:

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

## Full Burst with a longer deadline: a5b4d2f against eae1679

Unlike the tables above, each figure here is **one start**, because a DuckDB burst takes 20 minutes.
Both commits read the same 1.2 billion rows, written by a5b4d2f, and got the same runs.

```
python -m benchmarks.steps prepare-data DATA --duckdb      # with a5b4d2f
python -m benchmarks.burst --bursts 1 --check none --deadline 1195 --data-directory DATA  # a5b4d2f
python -m benchmarks.burst --runs 50 --bursts 1 --check none --deadline 300 --data-directory DATA
python -m benchmarks.burst --bursts 2 --check none --deadline 300 --data-directory DATA   # eae1679
```

| First burst | a5b4d2f (DuckDB) | eae1679 (engine) | Ratio |
|---|---|---|---|
| 500 runs, complete | 332 (167 incomplete, 1 failed) | 500 | |
| 500 runs, p50 | 983.3 s | 6.71 s | 146 |
| 500 runs, p99 | above the 1,195 s deadline | 8.64 s | above 138 |
| 500 runs, workers' CPU seconds | 35,373, unfinished | 233 | above 150 |
| 50 runs, complete | 50 | 50 | |
| 50 runs, p50 | 113.9 s | 0.208 s | 548 |
| 50 runs, p99 (the maximum) | 248.8 s | 0.779 s | 319 |
| 50 runs, workers' CPU seconds | 5,188 | 25.9 | 200 |

The engine's second burst of 500 runs had a p50 of 5.65 s and a p99 of 8.34 s.

The DuckDB p99 at 500 runs is a measured lower bound, not a value: a run without a complete answer
counts as infinitely late, and 168 had none by the deadline. Only the first one's exclusion reason
was kept, and it was `deadline`. Ledgers were reconciled in every burst, with no discrepancy, but
`--check none` means that no values were recomputed. The engine read snapshots in a5b4d2f's older
layout, not those that it writes itself.

## Why the second machine was twice as slow

The engine's 8.3 to 8.6 s were not due to the older layout. That machine has only AVX2, and with its own layout dba7c95
still took 7.9 to 9.2 s there: workers used 207 to 230 CPU s against 110, and all other processes only 15% more. The
AVX2 kernels were mostly scalar. Debian's profile-optimized Python gained about 5% over a plain build, three starts each.

| Commit, on that machine | p99, s | Workers, CPU s | Owner replicas |
|---|---|---|---|
| dba7c95 | 7.3 to 8.6 | 199 to 221 | 25 to 29 |
| 45f4963: shared scans, fewer wake-ups (alternately with the row above) | 6.3 to 7.9 | 186 to 219 | 16 to 21 |
| 9e42f91: vectorized AVX2 kernels, fewer passes | 3.9 to 4.9 | 113 to 132 | 15 to 17 |
| 6140a9f: blocks sized by the L2 cache, deferred applying | 3.0 to 4.0 | 91 to 111 | 10 to 14 |

## Three alternating starts

A whole DuckDB burst takes 20 minutes, so `baseline-full-sql` ran with `--deadline 240`, alternately with 6140a9f, each on
snapshots that it generated. It completed 29, 30 and 32 runs, and its workers used 7,262 to 7,308 CPU s. That bounds its
p99 from below. That engine's p99 was 3.0 to 4.0 s, so the ratio was above 60.

A repetition against 95b44d3 was set up wrongly: it omitted `prepare-data --duckdb`. One baseline start completed no run
and held 132 GB, and two ended without a result. Probably every worker built its own copy in memory. Those starts say
nothing about DuckDB, and are not used.

## Related decisions

- [The traffic of Burst](burst-workload.md)
