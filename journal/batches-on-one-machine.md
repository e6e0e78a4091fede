# Batches on one machine

Burst on one machine is bound by CPU, so the scheduler can only choose how much work is shared, and which runs end last.

Each variant ran three times, in turn, on one cluster with 32 AMD EPYC cores: the holdout statistics, traffic seed 11, and equal
runs in every burst. Ledgers were reconciled, and values were not recomputed.

| Variant | p99, s | p50, s | Workers' CPU s |
|---|---|---|---|
| A batch takes runs from the next 0.4 s of the queue | 6.2, 5.5, 6.6 | 5.3, 4.4, 5.2 | 168, 155, 174 |
| That, without the limit on a contended hospital's jobs | 6.4, 6.1, 6.2 | 5.2, 4.9, 5.0 | 170, 167, 167 |
| **From the next 1.5 s, in larger batches** | 5.0, 5.3, 5.1 | 4.4, 4.2, 4.1 | 133, 137, 136 |
| That, with a quarter of the jobs | 4.8, 5.4, 5.2 | 3.8, 3.8, 4.0 | 131, 132, 141 |

The limit on overtaking had [won before](scheduler.md), but the engine now shares far more within a batch. So it is gone. The limits of 64
runs and of 0.3 s per part were chosen afterwards, in a model alone. The last variant starves a hospital whose cores other programs hold. The job
limit shows no gain in the first two rows; it stays only because its removal was not measured with the larger batches.

A processor-sharing model of 40 hospitals with the production scheduler had predicted no gain from larger batches, since its
costs shared too little. With batches that cost n^0.58 it gave:

| Variant | p99, s | CPU s |
|---|--:|--:|
| From the next 0.4 s | 4.27 | 157 |
| All queued runs | 4.04 | 137 |
| That, without the job limit | 4.03 | 137 |
| A statistic that has just run waits 1 s | 4.38 | 137 |
| Parts of 0.2 s; 0.6 s | 4.04; 4.17 | 140; 135 |

Other findings:

- **Mixed**, with 5,000 requests and the first variant, completed every ordinary run with a p99 of 10.0 s. The first Burst after a
  start took 6.8 s. Each is one burst. The 12 medians over pairs were incomplete.
- **Overhead** is no longer limited by slots, since runs with equal parameters take the time of one. On four cores, a burst's 3.1 CPU s
  explain its 0.83 s; 0.1 took 2.4 CPU s and 0.67 s.
- At two thirds of a machine's capacity, 89% of the jobs counted as contended, which withholds results. The detector now needs 30 ms of excess
  wait. One burst each on a busy machine showed no gain (p99 0.29 s before, 0.36 s after); the purpose is a worker that shares one core with its node.
- The scheduler sorted its queue on every event, and took 19% of the replicas' CPU time. The queue now stays in arrival order, and the search
  ends at the first entry that cannot win. Background planning also creates the slots, which spares a first burst one task per statistic
  and hospital. Neither was measured alone.
