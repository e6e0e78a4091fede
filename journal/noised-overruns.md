# Padding by noised overruns

## Problem

The [first slots](scheduler.md) rose by √2 with a probability that depended on CPU time over padded time. Padded time was two
to three times the CPU time. On separate machines only 10 to 12 of the busiest hospital's 24 workers scanned while 200 runs
queued, and Burst's p99 on the holdout statistics was 2.0 to 2.8 s. The design also limited a scan to √(slot / first slot) parts,
so the costliest statistics were never batched. And a slot's jobs had to complete in start order, so a slow or stuck worker held up the others.

## Candidates

| | Rising slots (bdc28d6) | **Noised overruns** |
|---|---|---|
| The noise scale follows | The slot's size: a twentieth | One patient's cost, times the number of overruns |
| A scan that does not fit takes | The next sufficient level | Its CPU time plus Gumbel noise |
| The slot then rises to | That level | Half of the way |
| Concurrent jobs | Complete in order | Reserve a wider scale each |
| Best test with 1, 10, 40 statistics | 57%, 72%, 88% | 57%, 72%, 87% |
| Padded over CPU time at a large hospital: batches 1-8, 9-50, 51-300 | 1.96, 2.36, 2.73 | 1.41, 1.86, 2.32 |
| The same on 16 million rows | 3.4, 3.7, 4.0 | 3.0, 3.7, **5.6** |
| Modelled p99 of the busiest hospital: bursts 1, 2, 6 | 0.40, 0.40, 0.51 s | 0.23, 0.24, 0.35 s |
| Then with a replica ten times slower | 1.30 s | 0.94 s |
| One run there | 40 ms | 26 ms |

Both test the same hazard, 16 exp((CPU time − padded time) / w). What the first design missed is that a job's Fisher information
about the CPU time is P(overrun) / w² even if the noised time itself is published. So only overruns cost privacy, and the slot may
be any function of them. A patient is in one part, so a split scan counts once.

The accuracies are from `tests.simulation.timing_campaign`, with 100 trials per cell for the second design. The other figures are
from models that were not kept: the production scheduler with 420 runs a second on 24 workers, and the measured costs of 70
statistics in batches of 1 to 16. On real machines, the p99 fell to 0.57 to 0.80 s, with 14 to 18 workers scanning. The engine changed too, and the
scans' CPU time halved, so that figure is not this change's alone.

**The cost:** margins widen with every overrun. On a small dataset, a statistic that has run hundreds of batches is padded longer than
before. That is a few tens of milliseconds on hospitals that are not the bottleneck.

| Variant of the model | p99 of bursts 1, 2, 6 |
|---|---|
| As above | 0.23, 0.24, 0.35 |
| A batch of n takes n slots, not n^0.65 | 0.34, 0.35, 0.51 |
| At most 6 parts; one run takes 30 ms | 0.24, 0.23, 0.36 |
| The slot rises by the whole overrun | 0.24, 0.24, 0.35 |
| A margin of 6 scales, not 7 | 0.21, 0.25, 0.39 |
| Scales that start wider and grow more slowly | 0.23, 0.22, 0.32, but plans over pairs wait a third longer |
| A worker is free at its reply | 0.19, 0.12, 0.14 |

The last row is the most that lanes which are only timers could gain, and the replay exposes its leak. A virtual schedule with more lanes than
cores leaks too, by argument: an observer who sets every scan's cost near its slot makes the cores fall behind, by the patient's cost per run.
A slot that decays, and separate slots for the first and the further runs of a batch, each changed padded time by under 3%.

## On a running cluster

`python -m benchmarks.answer_time --rows 5e5` compares two hospitals, here on a busy machine. Each line is one start, with 12 trials
for the median and 36 for the mean.

| Pairs; her rows | Wait without her; with her, ms | AUC | Probe's AUC |
|---|---|--:|--:|
| Median; 1,500 | 11,863; 11,863 | 0.52 | 0.24, but it ran before the scan |
| Mean; 1,500 | 2,809; 2,809 | 0.47 | 0.51 |
| Mean; 4,096 | 2,810; 2,808 | 0.28 | 0.71 |
| | 3,950; 2,809 | 0.16 | Not finished |
| | 4,126; 3,863 | 0.62 | Not finished |
| Mean; 1, as a control | 2,808; 2,809 | 0.65 | 0.37 |
| | 2,850; 3,624 | 0.74 | Not finished |

The control strays about as far from 0.5, and the direction varies. One hospital overruns by chance and stays slower, or is 1 to 2 ms
slower throughout, so the trials of a start are not independent. This comparison can show only a gross leak; the bound rests on the replay.
