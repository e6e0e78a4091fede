# What the corrections of release 0.5 cost

## Burst

168bdbac, with `shares_cores` switched off in `deploy/provisioning.py`, alternated three times with 35bb7982 on a virtual machine with 32 cores. The command was
`python -m benchmarks.burst --data-directory DATA --seed 23 --bursts 2 --traffic-seed 311 312 --epsilon 0.005 0.05 --check none --request-directory benchmarks/evaluation`. The host's other tenants took much of the CPU at first, which the third column shows.

| Start | Commit | Wait for the host's CPUs, s | Runs not complete, of 500 and 500 | p50, s | p99, s |
|--:|---|--:|---|---|---|
| 1 | 168bdbac | 1,018 | 396, 478 | Infinite | Infinite |
| 1 | 35bb7982 | 610 | 134, 6 | 21.3, 17.6 | Infinite |
| 2 | 168bdbac | 546 | 251, 170 | Infinite, 25.4 | Infinite |
| 2 | 35bb7982 | 267 | 0, 0 | 17.4, 11.2 | 25.4, 15.2 |
| 3 | 168bdbac | 1 | 85, 18 | 19.6, 19.4 | Infinite |
| 3 | 35bb7982 | 1 | 0, 0 | 11.5, 9.3 | 17.3, 11.1 |

So the corrections cost no time that this shows, but one start of three was incomplete.

Earlier, with only the correction of the padding, three starts alternated with and without `--shares-cores`:

| | Default | [`shares_cores`](../docs/privacy.md#shared-cores) |
|---|---|---|
| p99 of the first burst, s | 21.3, 23.4, 21.0 | 25.3, 19.1, 19.1 |
| p99 of the second, s | 13.7, 14.5, 14.7 | 14.0, 13.8, 13.3 |
| Incomplete runs, of 3,000 | 0 | 0 |

### The comparison repeated at 55ee2779

168bdbac alternated three times with 55ee2779 on another virtual machine with 32 AMD EPYC cores and 126 GiB, with the command above and no warm-up. Each start generated its 1.2 billion rows and deleted them afterwards,
because the commits store different column forms and the disk holds only one copy. `shares_cores` is off by default at 55ee2779. At 168bdbac this switched it off:

    sed -i 's/shares_cores=group in worker_counts and not settings.data_files/shares_cores=False/' src/riverbend/deploy/provisioning.py

That checkout also got `describe_completion` from the later `benchmarks/measurement.py`, which only prints counts. These are all six starts, in their order. Pairs are the two bursts, and the wait covers the whole start, generation included.

| Start | Commit | Wait for the host's CPUs, s | Runs not complete, of 500 and 500 | p50, s | p99, s | CPU s | Of those, in workers | Settled debits, of 12,050 |
|--:|---|--:|---|---|---|---|---|--:|
| 1 | 168bdbac | 1,502 | 331, 404 | Infinite | Infinite | 735, 692 | 516, 427 | 10,615 |
| 1 | 55ee2779 | 27 | 0, 0 | 23.0, 13.9 | 30.1, 16.5 | 899, 493 | 710, 370 | 12,050 |
| 2 | 168bdbac | 112 | 84, 97 | 21.2, 21.3 | Infinite | 776, 625 | 567, 399 | 11,747 |
| 2 | 55ee2779 | 50 | 0, 0 | 13.6, 12.4 | 20.4, 14.8 | 630, 436 | 506, 332 | 12,050 |
| 3 | 168bdbac | 2 | 102, 0 | 21.3, 16.6 | Infinite, 26.8 | 713, 564 | 520, 378 | 11,904 |
| 3 | 55ee2779 | 15 | 0, 0 | 12.8, 12.8 | 21.2, 14.8 | 631, 441 | 517, 340 | 12,050 |

The ledgers reconciled in every start, and no values were checked. 55ee2779 completed all 3,000 runs, and 168bdbac left 1,018 incomplete, three of which failed. The first pair says little, since the host took much more CPU from 168bdbac.
In the other two, 55ee2779 used 11 to 30% less CPU time per burst, most of it saved outside the workers. So the corrections again cost no time that this shows, against 168bdbac without `shares_cores`. That commit's own default, with `shares_cores`, was not measured here.

- The first burst of 55ee2779 had no slack: its slowest run took 30.4 s, with a deadline of 30 s. It used 899 CPU s, where the same traffic later used 630. The cause was not found, and the wait for the host's CPUs was short.
- The generated data grew from 41.8 to 44.7 GB, and the nodes' private memory stayed at 27 to 28 GB.
- The best start of 35bb7982 above, with p99 of 17.3 and 11.1 s, was faster than any of 55ee2779. It ran on another machine, where 168bdbac also had a lower p50 in its best first burst, so this neither shows nor excludes a cost of the later corrections.

### Imported files

These starts used the commands in [performance](../docs/performance.md#burst), on six virtual machines with 32 cores each. Only rows of one machine are comparable. Machines B and C also traced every job.
The two fixes are those of [the nodes' memory](bugs/imported-segments-exceed-planned-memory.md) and of [hedges](bugs/hedges-overload-contended-cores.md). The ledgers reconciled in every start.

| Machine | Code | Statistics | Incomplete runs of each start's two bursts | p99, s | CPU s of a burst |
|---|---|---|---|---|---|
| A | 743e8a72, neither fix | `evaluation` | 38, 42; 79, 52; 92, 60 | Infinite | 545 to 637 |
| A | The same | `unseen` | 0 in three starts | 21.2, 18.7; 20.3, 18.7; 26.6, 21.1 | 166 to 189 in workers |
| B | Memory fix | `evaluation` | 72, 405; 5, 0 | Infinite; 27.3, 28.9 | 559 to 798 |
| B | The same, with `shares_cores` | `evaluation` | 0, 0 | 23.1, 22.0 | 677 to 743 |
| C | Both fixes | `evaluation` | 0 in three starts | 18.8, 14.4; 17.6, 17.4; 17.3, 15.2 | 440 to 539 |
| C | Both fixes | `unseen` | 0, 0 | 8.3, 7.8 | 211 to 221 |
| D | cbb78bd2, memory fix | `evaluation` | 0 in three starts | 30.2, 22.4; 19.4, 18.6; 19.4, 18.1 | 530 to 630 |
| D | bb2fdd05, both fixes | `evaluation` | 0 in three starts | 18.7, 15.4; 16.8, 18.1; 15.9, 15.9 | 451 to 563 |
| E | 0e40c78b, with column forms that follow from the schema | `evaluation` | 0 in three starts | 21.4, 18.9; 19.0, 18.1; 17.5, 18.9 | 524 to 578 |
| E | The same | `validation`, newly written | 0 in three starts | 9.2, 10.2; 7.7, 8.7; 7.9, 8.8 | 223 to 282 |
| F | d4ba669e, also without wavelet trees | `evaluation` | 0 in three starts | 23.8, 21.3; 20.8, 25.3; 19.7, 18.4 | 551 to 727 |
| F | The same | `validation` | 0 in three starts | 9.4, 9.3; 9.5, 10.3; 8.4, 7.5 | 214 to 276 |

The two rows of machine D alternated. There the memory fix alone completed every run, once only just, and deferred hedges saved about an eighth of the CPU time. Machine B seems to have been slower, and both fixes
together were not measured on it. No start had more than two bursts, and [margins still grow](bugs/burst-spends-timing-evidence.md#what-remains-open) with each.
The wider columns of machine E raised the peak memory from about 100 to 111 GB. Their cost in time was not measured on one machine.
Neither was that of dropping the trees: machine F waited 14 to 160 s for its host's CPUs in each start of `evaluation`, and machine E 2 to 10 s. The import of all data took 579 s there, against 294 s.

## Availability and accuracy

| Correction | Cost |
|---|---|
| No election by a rebooted majority | A hospital waits for every replica or an empty replacement, in place of 10 s. |
| No guess after a loss at the hub | An absent hospital stops the runs and resumptions of its requests until it returns, or is removed and revoked. |
| Final refusals | An approval takes one more round trip, and a submission after a refusal two. |
| Checks before each paid step | Near a limit, a client's checked runs wait for each other. |
| Counting the starter catalog's cut-off | [78% of its counts are useful](bugs/catalog-omits-patients.md), against 95%. |
