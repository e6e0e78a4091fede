# Where the time goes in release 0.5

The main job is Burst: 500 runs within 1 s on 40 hospitals with 1.2 billion rows. This table comes before any speed work of 0.6, and decides its order.
**On separate machines the p99 is 18 s, or 2.7 s with one setting corrected, and the cores are 80% idle. On one machine it is 8.3 to 9.0 s, and the cores are 88% busy.**

## The wait and its limit

| Commit 70aff79d | p50, s | p99, s | Limit, s |
|---|--:|--:|--:|
| Separate machines, default settings, two bursts | 2.1, 1.5 | **18.2, 17.2** | 0.16 |
| The same with `data_memory_bytes` of 4 GB on machines of 8 GiB ("corrected"), three bursts | 1.5, 1.5, 2.1 | 2.65, 2.66, 3.28 | 0.16 |
| One run from a new client there, 48 runs | 0.36 | 0.55 | 0.16 |
| One machine, default settings, six bursts | 5.8 to 6.6 | **8.3 to 9.0** | Under 0.01 |

A run needs five round trips to the hub: TCP, TLS, submission and pull, receipt, and envelope and result. It also needs four commits, of about 3 ms each between machines. Without the receipt's round trip the limit would be 0.13 s.

The least CPU time adds no backlog. At memory bandwidth, the largest hospital's 338 runs over 114 million rows need 2.5 CPU s, or 0.065 ns per row. The cryptography, syncs and messages of a partial need 0.6 ms in batches of 16.
On one machine that makes 0.79 s for each of 32 cores, just under the second in which the runs arrive. So its limit is only that of an ideal queue at 80% load. At today's 230 CPU s, no schedule could finish before 7.2 s.

## Method

**Separate machines.** 126 virtual machines had 378 Zen 4 cores and 4 GiB per core. Each of 120 hospital nodes had its own machine of 2 to 8 cores, one per 15 million rows, and the hub and the researchers had three machines of 8 cores each.
Round trips were 30 ms to the hub and 2 ms inside a site. The rows were imported from Parquet files. A burst had about 6,150 partials of 32 statistics that no tuning had seen, at a mean epsilon of 0.0125.
Wrappers around the replica's methods logged the steps, and each machine sampled its kernel's counters. Other tenants took 1 to 2% of the median machine's time, but 28 to 55% of the hub leader's in the corrected bursts.
All 40 ledgers reconciled, and a sample of 1,600 partials matched the exact values within noise.

**One machine.** A virtual machine with 32 AMD EPYC cores and 126 GiB ran nothing else. 70aff79d alternated three times with 30739a64, which adds [tracing](../docs/performance.md#where-the-time-goes), and each start had two bursts of 6,025 partials:

    benchmarks/prepare_comparison.sh . benchmarks/validation
    python -m benchmarks.burst --data-directory DATA --seed 29 --bursts 2 --traffic-seed 411 412 \
        --epsilon 0.005 0.02 --check none --trace TRACE

Every run was complete and every ledger reconciled. One traced start had `--check all`, which confirmed all 12,050 partials. The host withheld at most 4 s of CPU time per start.
The tables below have the second burst of the traced start with the median p99, 9.02 s.

## Phases

Seconds after the first submission at which half of the hospitals, 90% and the last had finished a phase for all their runs.

| Phase | Separate, default | Separate, corrected | One machine |
|---|---|---|---|
| Pulled | 1.58, 1.60, 1.61 | 1.18, 1.19, 1.24 | 1.78, 1.79, 1.80 |
| Scanned | 1.63, 3.02, 19.20 | 1.51, 2.23, 2.36 | 4.08, 8.80, 9.90 |
| Padded and added | 1.70, 3.04, 19.23 | 1.57, 2.30, 2.56 | 4.13, 8.80, 9.90 |
| Debited | 2.38, 3.11, 19.24 | 1.70, 2.47, 2.97 | 4.23, 8.81, 9.90 |
| Accepted by the hub | 2.62, 3.29, 19.36 | 1.87, 2.58, 3.16 | 4.48, 8.83, 9.92 |

One run's steps in ms, at the hospital that answered last. Pairs are the typical run and the slowest 1%.

| Step | Separate, alone | Separate, default: slowest 1% | Separate, corrected | One machine |
|---|--:|--:|--:|--:|
| Connection, admission and pull | 132 | 877 | 212, 195 | 347, 721 |
| Queue for a worker | 4 | **14,584** | **467**, 485 | **3,502, 6,773** |
| Scan, with loads and the queue of later parts | 39 | 2,845 | 57, 74 | **3,246**, 1,560 |
| Padding, and adding the parts | 59 | 45 | 113, 104 | 96, 0 |
| Room in the escrow window | 4 | 10 | 302, **1,606** | 4, 0 |
| Commit of the hold | 10 | 5 | 24, 15 | 13, 4 |
| Receipt | 53 | 54 | 178, 115 | 19, 7 |
| Envelope, closure and result | 62 | 63 | 104, 126 | 43, 25 |

## What the machines did, up to the 90%

| Machines | Workers or gateways | Replicas | Kernel and clients | Idle | Disk busy | Most sent by one |
|---|--:|--:|--:|--:|--:|--:|
| Separate, corrected: hospitals | 13% | 5% | 3% | **79%** | 1% | 13 Mbit/s |
| The largest hospital | 22% | 3% | 2% | 74% | 1% | 13 Mbit/s |
| The hub | 14% | 5% | 9% | 71% | 49% | 170 Mbit/s |
| One machine | **67%** | 18% | 4% | 11% | 24% | 163 Mbit/s, on loopback |

On separate machines, busy workers spent 68% of their time in padding, 21% in scans and 11% in messages, binding and sealing. A partial took 7 ms in hospital replicas and 2 ms in the hub.

On one machine, workers scanned for 7% of their time, waited for a core within a scan for 24%, and spent 9% on messages and 22% in padding. They were free for 39%.
Of the partials' time, 48% passed in the queue and 42% in scans. A partial took 28 ms of CPU time in its scan, and 12 ms in the rest of the nodes. Hospital replicas have about 7 ms of that, including their idle cost.
A verdict followed its envelope after 72 ms, and after 304 ms at the p99.

## Why the last were last

1. **Separate, default: more work of its own making.** A hospital of 27.7 million rows evicted and reloaded 956 MB throughout, at 0.2 to 1.1 s per job, while its nodes left 7 GB free.
2. **Separate, corrected: waiting for the hub.** The escrow window holds 40 runs, and a cycle from debit to verdict took about 0.3 s. Without the window, small hospitals waited for padding instead, so that gained under 0.3 s.
3. **One machine: more work.** The last three hospitals had 296 to 410 runs, and the median one 97. Their scans were no slower, at 0.46 to 0.51 ns per row against 0.63. No leader changed, and none was over 13% busy.

So separate machines need another way to coordinate: arrays that stay in memory, less padding, and a shorter cycle through the hub. One machine needs less to do: scans take eight times their least CPU time, and the rest twenty times.

## The cost of tracing

| Start | 70aff79d: p99, s | CPU s | Traced: p99, s | CPU s |
|--:|---|---|---|---|
| 1 | 8.98, 8.31 | 237, 239 | 9.06, 10.42 | 244, 251 |
| 2 | 8.76, 8.81 | 222, 233 | 8.89, 8.25 | 247, 235 |
| 3 | 8.28, 8.35 | 222, 229 | 9.31, 9.02 | 230, 253 |

Both medians rise by 6%, though the ranges overlap. That includes a thread that samples all node processes ten times a second, so take a headline figure without `--trace`. With tracing off, a step costs one function call.

Wrappers from outside the package would have needed no code in the nodes, but they name private methods, and break with each redesign. Nodes do not sample themselves, since 123 of them would read the same counters of one machine.
