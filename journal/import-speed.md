# An import on every core

**Problem.** Release 0.1 took 927 s for 114 million Parquet rows on 8 cores, nearly all on one. It printed every value,
parsed it again, and spilled and ranked identifiers as text.

**Less work.** A column whose values are all plain is cast, and only other columns are read as text. The spill holds
fixed-size records of codes, so a block of patients is one read per run. Sorts pack their keys and the row number into one
word. On one thread of a busy machine, 7.9 million rows then took 8.2 CPU s from Parquet and 13.9 from CSV: 1.0 and 1.8 µs
a row, against the 3.7 and 4.0 µs of [the first importer](import.md). These changes were not measured separately.

**Threads or processes.** NumPy and Arrow release the interpreter lock, and under a tenth of the CPU time holds it, so we
expected threads to scale. They did not. Single runs, from Parquet, on an idle 32-core AMD EPYC:

| Design | Rows | Cores | Import | DuckDB's sorted load |
|---|--:|--:|--:|--:|
| Threads; wavelet trees node by node (7f3483d) | 114 million | 32 | 58.6 s, 231 CPU s | 8.3 s, 184 CPU s |
| Threads; trees level by level, blocks twice as large | 64 million | 8 | 16.7 s, 96 CPU s, 4.1 GB | 11.1 s |
| The same | 64 million | 32 | 23.8 s, 119 CPU s, 9.5 GB | |
| The same, with an allocator that keeps freed memory | 64 million | 8 | 16.5 s | |

The time followed the context switches, at about 55 µs each (260,000 on 8 cores and 441,000 on 32): what counts is how often
the lock changes hands. So a segment of a million rows or more is now written by a process of its own, with 3 to 6 threads, which
inherits the unnamed spill files. Reading stays on threads, in chunks of 32 MiB or a row group. [The measurements below](#measurements)
are of that design.

**A cliff.** Parquet's UUID type was formatted in Python: 17.7 CPU s for a million rows, and 3.9 with `hexlify`.

## Measurements

**Method.** `python -m benchmarks.imports` at db129da, on an idle 32-core AMD EPYC with 126 GiB, against DuckDB 2.0.1. Each step
is a whole process, pinned to 8 cores. The input is in the page cache. The three replicas share those 8 cores and one disk with
the command, over loopback. DuckDB and the snapshot step alternate. The first snapshot of each series matched its input in
patient count, row count and a hash of every patient's rows. Times are medians, with the range; memory is the largest sampled
resident size of the process and its children.

| Rows | Input | Step | Runs | Time, s | CPU s | Memory, GB | Target |
|--:|---|---|--:|---|--:|--:|---|
| 114 million | Parquet | To three replicas | 1 | 54.9 | 179* | 6.9* | 90 s: met |
| 114 million | Parquet | Snapshot | 3 | 23.9 (22.9 to 27.5) | 156 | 6.2 | 2 times DuckDB's: 1.24 |
| 114 million | Parquet | DuckDB | 3 | 19.2 (19.1 to 21.3) | 135 | 21.2 | |
| 114 million | CSV | Snapshot | 2 | 41.6 (38.0 to 45.1) | 253 | 5.9 | 2 times DuckDB's: 1.65 |
| 114 million | CSV | DuckDB | 2 | 25.2 (25.0 to 25.4) | 181 | 21.3 | |
| 40 million | Parquet | Snapshot | 3 | 9.8 (9.5 to 10.0) | 54 | 7.6 | |
| 400 million | Parquet | Snapshot | 1 | 80.5 | 562 | 5.7 | 10 times the row above: time 8.2, memory 0.75 |

\* The command's alone, without the replicas'.

CPU time grew 10.4 times for ten times the rows, from 1.35 to 1.41 µs a row. Wall time grew less because the larger import kept
7.0 cores busy, against 5.5. A second run to three replicas was stopped after 34 s by the time limit of the whole series; it had
uploaded 3.5 GB, against the first run's 4.5 GB at that point. Not measured: 1.14 billion rows, whose input, spill and snapshot
need about 100 GB where 79 were free; growth for CSV or with replicas; input on a cold disk; replicas across a network.

**Bottleneck.** By its progress messages, the import to three replicas read for about 8 s, wrote for about 16 s, and took about 31 s
to upload, verify and publish. So the upload is now the longest phase: three copies of 3.85 GB at 0.42 GB/s in all. It starts only
after the last segment is written, and one thread reads, encodes and encrypts all three copies, with one 2 MiB chunk in flight per
replica. We did not profile it, so which of those two limits its rate is open.

The snapshot step is bound by CPU, with 6.5 of the 8 cores busy from Parquet and 6.1 from CSV. These are shares of `perf` samples
for 4 million rows on one core of a busy machine. They include start-up, which inflates the interpreter's share.

| Input | NumPy | Of which `take` | Arrow and Parquet | Interpreter | Kernel | libc |
|---|--:|--:|--:|--:|--:|--:|
| Parquet | 39% | 18% | 17% | 20% | 12% | 8% |
| CSV | 32% | 13% | 27% | 17% | 11% | 9% |

**Roofline.** These are estimates from rates per core: 21 GB/s of memory bandwidth, as for the engine, and 1.4 GB/s for SHA-256
and 3.7 GB/s for AES-GCM, from `openssl speed` on the busy machine.

| Phase | Unavoidable work | Roofline | Measured |
|---|---|--:|--:|
| Snapshot from Parquet | Moving about 14 GB (2.1 of input, the spill twice, the snapshot) and hashing 3.85 GB | 3.4 CPU s | 156 CPU s |
| Upload | Encrypting 11.6 GB on one thread | 3.1 s | About 28 s |

The first omits decoding and sorting, so DuckDB's 135 CPU s is the more practical reference. The second omits the disk and the
network: the operator's machine sends every copy, which takes at least 9 s at 10 Gbit/s and 92 s at 1 Gbit/s.

**Decision.** The measured targets are met, so the design stays. The next gain would come from uploading each segment as it is
finished, with several chunks in flight.
