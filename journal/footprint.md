# Command times, idle memory and a month of history

## Problem

Three targets were missed, and none had been profiled: `run submit` took 0.7 to 1.05 s (target 0.5), an idle node 119 MB
at the median and 213 MB at most (target 100), and memory grew with history, to 610 MB for a hub node.

All figures are from a shared machine, on three cores that other work also used. Memory is `Pss_Anon` and repeats to
about 2 MB. Times vary by 20%, so small ones come from `-X importtime`.

## Idle memory

A node was a replica (25 to 45 MB), a template (46 MB), and 35 MB per worker. Of a worker's 35 MB, 16 were new pages. The
other 19 were the template's pages, copied because of reference counts and inline caches, which `gc.freeze` does not
prevent.

| Change | Gain |
|---|---|
| Compile, and answer the engine's DuckDB queries while planning, in a short-lived fork (`owner/planner.py`) | 35 to 23 MB per worker |
| The template becomes an only worker, instead of keeping the originals of its copied pages | 96 to 83 MB for a node with one worker |
| After 15 s of idleness the template plans, and new forks replace several workers | 140 to 115 MB for a node with three workers and 150 million rows |
| OpenDP's lazy set-up in the template, on an empty vector | 2.6 MB per worker |
| One malloc arena in the replica | 6 MB, after the parallel hashing below had added 5 |
| No compiler in a template with several workers | 103 to 90 MB for that node |

With Burst's 40 statistics a node now idles at 82 MB with one worker, 90 MB with three, and a hub node with four gateways at
77 MB. Each further worker adds about 7 MB, so a node with more than four is still above 100 MB.

The costs:

- The first burst after a renewal copies about 7 MB per worker again. Over three pairs of bursts, nine workers used 3.3,
  3.3 and 3.5 CPU s after a renewal, against 3.0, 2.5 and 3.0 s in the next burst; the clients, which have no
  such cost, differed by 25%, -6% and 11%. That is at most 60 ms per worker.
- A renewal costs each worker a new noise reserve, 0.35 CPU s. Renewing nodes with one worker too would have cost Burst's
  123 nodes about 130 CPU s, for the same memory as the only-worker change gives at once.
- Replacing a crashed only worker repeats the imports, about 0.5 s.
- A planner that must import the compiler takes 0.12 s longer, and DuckDB 0.1 s. That delays a run only if its request
  is not among the 128 planned ones. A local cluster has dozens of workers per core and runs right after an approval, which
  is why an only worker keeps the compiler.
- A function that DuckDB evaluates on a run's parameter still loads DuckDB into the worker. A fork per burst would cost
  0.1 s per worker.

What gained nothing: collecting and trimming the template before its first fork (0 MB), filling its free blocks so that
children allocate fresh pages (0 MB: only 0.3 MB were free), and `PYTHONNODEBUGRANGES` (0.4 MB).

## History

Reproduced with three hospitals of 100,000 rows, where 10,000 runs took a hub node from 73 to 185 MB and a hospital's
replica from 26 to 38 MB.

| Cause | Change |
|---|---|
| A closed connection and its TLS stream referred to each other. The cycle held about 60 KB of OpenSSL's memory, which the collector does not count, until a rare full collection. A gateway grew from 33 to 125 MB. | Break the cycle when the connection is lost |
| A burst's peak stayed in the heap: 37 MB in a gateway | Collect and `malloc_trim` when a process becomes idle (`node/memory.py`): 15 MB |
| SQLite's cache filled its 16 MB. This was most of the median's growth. | 2 MB; the kernel caches the files |
| An object per log record, over 20,000 of them, each pinning a block of a burst's freed memory | Four arrays |

With two hospitals that each take part in every run, idle memory after 10,000, 30,000 and 50,000 runs was then 86, 87 and
86 MB at the median, and 66 to 68 MB for a hub node; after 100,000 it was 85 MB. A leader that has had 1,500 runs open
keeps 10 MB more than a follower, and no more after that. Fragmented allocator arenas are the likely cause.

Bursts before and after a history cannot be compared on a busy machine: one such pair differed by 70% in p99 and 10% in
CPU, the clients' included. So an old cluster (45,000 runs per hospital, the mean of a month) and a new one took eight
bursts each in alternation. Their mean p99 was 4.34 and 4.25 s, and their nodes used 5.3 and 5.4 CPU s. The cause of the
earlier 20% was therefore not isolated; the gateways' garbage is a candidate.

The last two changes in the table were not measured apart. OpenDP does not leak: 10,000 calls added 8 KB.

A restart of the largest hospital was not slow because of history. It hashed 5.2 GB of snapshot on one core, about 3.3 s. The
segments are now hashed by up to eight threads. On the three shared cores that restart took 3.3 to 4.1 s; a hospital
of 100,000 rows with 45,000 runs took 1.2 s.

## Related decisions

- [A command's imports](command-imports.md)
- [Every node below 100 MB at full size](allocator.md)
