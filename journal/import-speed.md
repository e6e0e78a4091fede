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
inherits the unnamed spill files. Reading stays on threads, in chunks of 32 MiB or a row group. That last design has not yet
been timed on an idle machine.

**A cliff.** Parquet's UUID type was formatted in Python: 17.7 CPU s for a million rows, and 3.9 with `hexlify`.
