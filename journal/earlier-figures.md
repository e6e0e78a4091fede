# Figures of earlier releases

These stood in the performance page until release 0.5. All have `shares_cores` on, or precede that setting.

## Burst in 0.4

**Burst misses its target, and is slower than in release 0.2.** On a virtual machine with 32 AMD EPYC cores, commits ba74bd4 (0.2) and ea9046d5 alternated three times.
Each checkout was prepared with `benchmarks/prepare_comparison.sh CHECKOUT benchmarks/unseen`, and ran
`python -m benchmarks.burst --data-directory DATA --seed 7 --bursts 2 --traffic-seed 101 102 --epsilon 0.005 0.05 --check none`. The engine was tuned on those statistics.
Nodes plan them and load their arrays before the first burst. The whole cluster needs about 100 GB of memory.

| | 0.2 | ea9046d5 |
|---|---|---|
| p99 of the first burst, s | 7.3, 5.2, 5.2 | 11.6, 11.6, 11.9 |
| p99 of the second, s | 8.3, 8.1, 8.0 | 14.7, 17.3, 11.5 |
| CPU s of the first: workers | 132 to 179 | 171 to 172 |
| Hospitals' replicas | 20 to 29 | 63 to 69 |
| The hub | 9 to 12 | 24 to 25 |
| Incomplete runs, of 3,000 | 0 | 1 |

No tuning has used the 40 costlier statistics of `benchmarks/evaluation`. With those, `--seed 23` and one burst of traffic seed 311, the p99 was
16.3, 15.8 and 16.4 s for 0.2, and 20.9, 20.9 and 26.2 s for commit 12c45184. Workers took 344 to 356 and 543 to 620 CPU s. Every run was complete,
and all 6,025 partials of that commit's first burst were checked against exact values.

## Cost of verification

Release 0.3 verifies all that a scan reads, pads for larger patients and sends an envelope only after its receipt, so Burst takes about four times as long as in 0.2. On a virtual machine with 32 AMD EPYC cores,
commits ba74bd4 and 2d0fd25 alternated three times, with the examples and
`python -m benchmarks.burst --data-directory DATA --seed 7 --bursts 2 --traffic-seed 101 102 --epsilon 0.005 0.05 --check none`. Every run was complete.

| Burst | p99 of 0.2, s | Of 0.3 | Workers' CPU in 0.2, s | In 0.3 |
|---|---|---|---|---|
| First | 4.9, 3.9, 4.0 | 15.3, 15.5, 16.5 | 86 to 106 | 369 to 383 |
| Second | 3.4, 3.3, 3.0 | 12.1, 12.5, 13.6 | 66 to 76 | 281 to 290 |

**All figures below are of release 0.2**, which "Now" stands for. Most speed targets are missed. On statistics that were not used for tuning, **Burst on one machine is slower than in 0.1** (commit 867ad61).
On separate machines it is slightly faster, unless a plan that enumerates pairs of rows sets the p99.

## One machine

The machine is virtual, with 32 AMD EPYC cores, AVX2 and Python 3.11. Its host has other tenants, so compare only figures in the same position
of a row. Before a burst, the workers have planned the approved statistics. `benchmarks/prepare_comparison.sh` gives both releases equal request files and data.
They then alternate three times, with `python -m benchmarks.burst --data-directory DATA --seed 7 --bursts 2 --traffic-seed 101 102 --epsilon 0.005 0.05`.
All 12,050 partials of one start were checked against exact values.

| Statistics | Commit | Burst | p99 of 0.1, s | Now | Target: half |
|---|---|---|---|---|---|
| `benchmarks/unseen` | 903692f | First | 5.2, 4.4, 4.7 | 6.6, 6.3, 6.4 | **Missed** |
| | | Second | 5.5, 5.2, 6.0 | 9.1, 8.4, 8.9 | **Missed** |
| The same without its one pair plan | 3f47af2 | First | 9.8, 4.7, 5.7 | 9.4, 5.6, 6.8 | **Missed** |
| | | Second | 8.7, 4.8, 5.9 | 7.8, 5.2, 6.7 | **Missed** |
| `benchmarks/holdout`, used for tuning; data seed 0, traffic seeds 0 and 11 | 79d1760 | First | 6.1, 5.3, 5.1 | 4.7, 4.3, 4.2 | |
| | | Second | 9.2, 6.9, 7.0 | 4.8, 4.3, 4.1 | |

A burst is bound by CPU. These are the CPU seconds of the fourth row's quietest start:

| Processes | 0.1 | Now | Roofline | What the roofline counts |
|---|--:|--:|--:|---|
| Workers | 146 | 140 | 9 | 180 GB, which the examples read, at 21 GB/s per core |
| Owner replicas | 11.5 | 17.9 | 1.2 | Applying 6,025 holds and settlements three times |
| Hub replicas and gateways | 6.3 | 7.9 | 0.7 | Storing each answer three times; 500 handshakes |
| Clients | 5.4 | 7.3 | 1.5 | Verifying and opening each partial; 500 handshakes |

| Case | Commit | p99, s | Target |
|---|---|---|---|
| `--preset mixed`, with 5,000 requests and those 39 statistics; one burst | 3f47af2 | 10.6 for ordinary runs, all complete. Burst took 9.4 just before it, and 5.6 and 6.8 later. No median over pairs was complete. | 1.5 times Burst: not established |
| `--preset large-results --researchers 200` | 3f47af2 | 2.8, 2.2, 3.0, all complete | 5 s |
| `python -m benchmarks.overhead --flower-python PYTHON`; the median burst of each start | 903692f | 0.86, 0.86, 0.86; 0.1 took 0.89, 0.78, 0.84, and Flower 1.42 took 4.2, 4.3, 4.4. One run takes 31 ms, against 17 in 0.1. | 5 times as fast as Flower: 4.9 to 5.1 |

## One partial

`python -m benchmarks.engine` prints each statistic's CPU time and roofline. The table gives the mean CPU time of a run on 55 million rows,
with 0.1's request files and snapshot. The releases alternated on the cores of a busy Zen 5 machine. The engine was tuned on both sets.

| Statistics | Runs in a batch | AVX-512, ms | In 0.1 | AVX2, ms | In 0.1 |
|---|--:|--:|--:|--:|--:|
| 40 examples | 1 | 7.9 | 7.3 | 11.4 | 10.2 |
| | 4 | 7.2 | 7.4 | 8.4 | 8.5 |
| 30 of `benchmarks/holdout` | 1 | 17.0 | 19.7 | 24.6 | 26.5 |
| | 4 | 10.8 | 17.4 | 13.6 | 21.7 |

## Several tables

`python -m benchmarks.burst --schema omop` runs `examples/omop`. With either schema it prints each burst's CPU time per row
of the tables that the partials scan. These figures are from 2d5e009, with 12 hospitals and 100 runs, in three alternating
pairs on a heavily shared machine. The one-table Burst has 60 million rows. The full size was not measured.

| OMOP's CPU time per row read, relative to one table | Workers | All processes | Target |
|---|---|---|---|
| Burst, equal stored rows | 2.0 to 2.3 | 2.2 to 2.5 | At most 2: **missed** |
| Burst, equal rows read (165 million stored) | 0.8 to 1.2 | 0.7 to 0.9 | At most 2 |

A partial's fixed cost dominates at this size. `python -m benchmarks.engine --schema omop --rows ROWS --requests DIRECTORY`
measures the engine alone. These are three runs of 6354ce4 on an AMD EPYC virtual machine, in which the one-table examples took
0.18, 0.19 and 0.24 ns per row on 30 million rows. See the [profiles](several-tables-cost.md).

| Statistics | Stored rows | CPU ns per row read | Relative to one table | Target |
|---|---|---|---|---|
| `examples/omop` | 30 million | 0.35, 0.45, 0.61 | 1.9 to 2.6 | At most 2: **missed** |
| `benchmarks/holdout_omop` | 30 million | 0.58, 0.67, 1.02 | 3.2 to 4.3 | At most 2: **missed** |
| `examples/omop` | 90 million | 0.30, 0.30, 0.48 | 1.6 to 2.0 | At most 2 |
| `benchmarks/holdout_omop` | 90 million | 0.47, 0.47, 0.55 | 2.3 to 2.6 | At most 2: **missed** |

## One machine per node

These figures are for commit 903692f, on 125 virtual machines with 400 AMD EPYC cores and 30 ms between sites. A hospital's node has 1 to 8
cores by its size; the three hub machines and two load machines have 8. Traffic passes through tunnels that use those cores, and processors
differ by up to a factor of two. An fsync takes 1 to 7 ms.

The statistics are the 40 of `benchmarks/unseen`, on which that commit was not tuned. The data have seed 7, and about one patient with 2,000 to 6,000 rows per
million rows. The releases alternated three times on the same machines, data, request files and traffic, each time from empty logs. Every run was complete.
All 24,480 partials of the last start were checked against exact values.

| Wait, s | Traffic seed | 0.1 | Now | Target |
|---|---|---|---|---|
| p99 of all runs | 101, the first burst | 0.95, 0.89, 0.82 | 0.68, 0.73, 0.85 | 0.5: **missed** |
| | 102 | 0.92, 0.85, 0.75 | **5.33, 4.69, 5.32** | |
| | 103 | 0.95, 0.89, 0.76 | 0.81, 0.81, 0.90 | |
| p99 without the pair plan's runs | 101 | 0.96, 0.89, 0.82 | 0.66, 0.70, 0.78 | 0.5: **missed** |
| | 102 | 0.93, 0.86, 0.75 | 1.35, 0.92, 0.91 | |
| | 103 | 0.96, 0.89, 0.77 | 0.78, 0.78, 0.88 | |
| The pair plan's runs | All | 0.34 to 0.88 | **3.0 to 13.1** | |
| Median | All | 0.52 to 0.73 | 0.45 to 0.54 | |
| One run from a new client, median of 30 | 105 | 0.245, 0.230, 0.231 | 0.231, 0.222, 0.227 | 0.17: **missed** |

One statistic, `vascular_events_after_infection`, counts pairs of visits and takes seconds even alone, as [padded](../docs/privacy.md#answer-time) pair plans do. It has 5 of a
burst's runs, and 10 with seed 102, where **Burst is slower than in 0.1**. The other slow runs wait for the 24 workers of the largest hospital.
[The journal](comparison-on-separate-machines.md) divides the wait into steps.

### Faults

Each figure is one burst with seed 101 and the other 39 statistics. 0.1 was not run beside it. Without a fault the p99 was 0.76 s before the series and
1.05 s after it; the targets are counted from 0.76 s. Except in the last row, every run was complete.

| Fault, about 0.5 s into the burst | p99, s | Target |
|---|---|---|
| The hub's leader killed | 0.90 | 0.2 s more |
| The hub's leader paused | 1.34 | 0.5 s more: **missed** |
| The hub's leader cut off, in another start with the pair plan running but not counted | 1.34 | 0.5 s more: **missed** |
| A hub machine paused before the burst | 0.99 | 0.15 s more: **missed** |
| The busiest hospital's leader killed | 1.39 | 0.2 s more: **missed** |
| Its leader paused; cut off | 1.74; 1.52 | 0.5 s more: **missed** |
| One of its workers paused | 0.79 | 0.3 s more |
| One of its replicas ten times slower | 1.61 | 0.3 s more: **missed** |
| All its replicas killed, and restarted after 1 s | 4.02 | 2 s more: **missed** |
| All its replicas paused for 3 minutes | 0.90 for runs without it. 356 runs exclude it, uncharged, after at most 30.3 s. It loses none of its escrow allowance. | The deadline of 30 s |

A hospital that loses a replica also loses a third of its workers, and the added wait is mostly their queue.

### Larger networks

Thousand has 1,000 hospitals with 10 million rows in all, and 25,000 runs within 2 s. Its 3,000 hospital nodes shared 31 machines of 8 cores, beside 8 hub and 10
load machines. One burst over four of the statistics had a p99 of **18.9 s**, against a target of 5 s. Every run was complete, and 12,400 partials were checked.
The bottleneck is [the hub](#the-hub-alone-in-02-to-05), which alone takes 11 to 12 s.

Growth and refusals were measured only on the hub alone.

## Import

`python -m benchmarks.imports` at db129da: whole processes on 8 cores, with the input in the page cache. The replicas share
those cores and one disk, over loopback. The snapshot step alternates with DuckDB's sorted load. Times are medians, with the range.

| Case | Runs | Time | Peak memory | DuckDB | Target |
|---|--:|---|--:|---|---|
| 114 million Parquet rows to three replicas | 1 | 54.9 s | 6.9 GB | | 90 s |
| The snapshot alone | 3 | 23.9 s (22.9 to 27.5) | 6.2 GB | 19.2 s (19.1 to 21.3) | Within 2 times: 1.24 |
| The snapshot from CSV | 2 | 41.6 s (38.0 to 45.1) | 5.9 GB | 25.2 s (25.0 to 25.4) | Within 2 times: 1.65 |
| A snapshot of 40 million Parquet rows | 3 | 9.8 s (9.5 to 10.0) | 7.6 GB | | |
| A snapshot of 400 million | 1 | 80.5 s | 5.7 GB | | At most 10 times the row above: time 8.2, memory 0.75 |

Memory excludes the replicas'. 1.14 billion rows were not measured, for lack of disk space. The snapshot is bound by CPU: 156 CPU s,
against DuckDB's 135 and a roofline of 3.4 for moving and hashing the bytes alone. The upload is the longest phase: about 28 s for
11.6 GB, against 3.1 s to encrypt it on one thread. A link of 1 Gbit/s would need 92 s. [The journal](import-speed.md#measurements)
has the profile.

## Resources

Right after Burst, the median node of 0.2 held 125 MB with its workers.

## The hub alone, in 0.2 to 0.5

`python -m benchmarks.hub --preset burst|growth|thousand --new-connections` loads the hub alone, with scripted owners and no added network delay. `--trace` adds the steps inside the hub, and
`python -m benchmarks.hub_path` has real hospitals behind a delaying proxy; the [journal](run-latency.md) has their figures. For the table, owners answered after 30 ms. Each figure is the worst of ten load machines' p99 in one burst, at commit 903692f. Each cell is one start.
Every machine is a virtual one with 8 cores, of which network tunnels use about one under load. Three of the hub's machines vote.

| Hospitals, runs | 3 machines, s | 5 | 8 | Bottleneck |
|---|---|---|---|---|
| 40, 500 in 1 s | 0.19, 0.18, 0.20 | 0.25, 0.23, 0.22 | 0.27, 0.23, 0.22 | Not profiled; the scripted delays and the batch periods |
| 200, 5,000 in 2 s | 1.05, 1.20, 1.33 | 1.18, 1.68, 1.36 | 0.71, 0.83, 0.90 | Not profiled; probably as below |
| 1,000, 25,000 in 2 s | 14.5, 31.3 | 13.9, 12.6 | 12.1, 11.2 | On 3 machines, all cores. On 8, each replica's thread, which applies every answer. |

The last row misses its targets of 2 s, and of twice the speed on 8 machines as on 3 in every burst. After it, a node keeps 3.6 GB of private memory on 3 machines,
and 0.9 GB on 8.

`--preset burst --runs 5000 --owner-rate 100` is ten times Burst's rate. Three machines refused 3,183 runs, each load machine's after a median of 0.30 to 0.46 s; the
target is 0.5 s. `retry_after_seconds` was within a factor of two of the true time for 85 to 91% of them, and 85 to 89% were admitted at their first retry.

With 200 unread results of 9 MB, `python -m benchmarks.hub_resources` shows a node's private memory at 99 MB for one connection, and 296 MB for 200.

## Release 0.5 on one machine, from imported files

On a virtual machine with 32 AMD EPYC cores, the last of these commands ran three times for each of two sets of statistics at commit d4ba669e, with default settings, so without [`shares_cores`](../docs/privacy.md#shared-cores).
The first edits a disposable checkout to add patients with thousands of rows, and the second exports the rows to Parquet files and imports them.

    benchmarks/prepare_comparison.sh . benchmarks/unseen
    python -m benchmarks.imported_data DATA --seed 29
    python -m benchmarks.burst --from-files --data-directory DATA --seed 29 --bursts 2 \
        --traffic-seed 411 412 --epsilon 0.005 0.05 --check none --request-directory benchmarks/evaluation

Every run was complete. Each cell has the two bursts of one start.

| Statistics | Start | p50, s | p99, s |
|---|--:|---|---|
| `benchmarks/evaluation` | 1 | 17.1, 18.2 | 23.8, 21.3 |
| | 2 | 15.7, 21.8 | 20.8, 25.3 |
| | 3 | 15.8, 15.4 | 19.7, 18.4 |
| `benchmarks/validation`, 20 statistics that no tuning had seen then | 1 | 7.2, 7.4 | 9.4, 9.3 |
| | 2 | 7.1, 7.8 | 9.5, 10.3 |
| | 3 | 6.3, 5.8 | 8.4, 7.5 |

The last start had `--check all`, which confirmed all 12,050 partials. [The journal](cost-of-corrections.md) has other starts, and compares earlier commits.
A burst of the first set takes 550 to 730 CPU s and keeps all cores busy, so a machine that is a fifth slower can miss the deadline of 30 s. The whole cluster needs about 108 GB of memory, and its data 45 GB of disk.

On generated data with other seeds, three starts of the first set at commit 55ee2779 also completed every run. Their six bursts took 440 to 900 CPU s, with a p99 of 14.8 to 30.1 s, so the slowest only just completed.
