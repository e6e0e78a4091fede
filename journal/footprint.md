# Command times, idle memory and a month of history

## Problem

Three targets were missed, and none had been profiled: `run submit` took 0.7 to 1.05 s (target 0.5), an idle node 119 MB
at the median and 213 MB at most (target 100), and memory grew with history, to 610 MB for a hub node.

All figures are from a shared machine, on three cores that other work also used. Memory is `Pss_Anon` and repeats to
about 2 MB. Times vary by 20%, so small ones come from `-X importtime`.

## Commands

The network is not the cost: the five calls of `run submit` take 30 ms, and the run 40 ms. The rest is imports, garbage
collection and exit.

| Change | Gain |
|---|---|
| Click in place of Typer, which imports Pydantic to convert arguments | 0.15 s per command, and 0.09 s of `--help` (0.18 to 0.09) |
| A collection threshold of 200,000, and `gc.freeze` before exit | At least 70 ms: one full collection fell inside NumPy's import |
| Import NumPy while the run executes | Up to the run's 40 ms |
| A Cornish-Fisher series for margins of more than 100 samples | 20 to 60 ms of each process's first quantile. It is within 5e-7 of the bisection. |
| The engine in place of DuckDB for `request dry-run` | 1.7 to 1.3 s |

Together, `run submit` of the diabetes example went from 0.82 to 0.32 s at best, and from 1.0 to 0.39 s at the median. What
remains is mostly other people's imports: NumPy 80 ms (only for derived values), cryptography and pyOpenSSL 50 ms,
asyncio 35 ms, Click with `inspect` and `typing` 30 ms.

[commands.md](commands.md) has the second round, which added `os._exit` after the exit handlers and moved NumPy's import
into a child process.

Not done:

- The Python API leaves the collector and OpenBLAS's threads alone, since the process is the user's. Its first run
  therefore takes about 0.1 s longer than the command's. Importing NumPy also makes each OpenBLAS thread spin briefly: 3 CPU s
  on 32 cores, once per process. `OPENBLAS_NUM_THREADS=1` avoids that.
- Means without NumPy would need a second implementation of the intervals.
- A wrong guess: the aggregator is not the clients' cost in Burst. Once warm it takes 0.9 ms per result over the 40
  examples, under 0.5 of the clients' 7 to 9 CPU s.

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

## Every node below 100 MB at full size

Three hospitals had hidden most of what 40 hospitals and 2,000 researchers cost. `benchmarks.resources` on all 32 cores
of a shared machine, with a history of 30,000 runs, in MB:

| Node | Before: idle | After 6,000, 18,000, 30,000 runs | Now: idle | After 6,000, 18,000, 30,000 runs |
|---|--:|--:|--:|--:|
| Median hospital node | 84 | 86, 86, 86 | 74 | 75, 76, 76 |
| Largest hospital node, with three workers | 96 | 103, 103, 104 | 86 | 85, 85, 85 |
| Largest hub node, with four gateways | 101 | 123, 127, 129 | 75 | 81, 82, 83 |

The benchmark's log, which samples just before its table does, twice showed 88 and 89 MB for the largest node. The
machine was busy, so workers were still drawing noise, which adds 1.4 MB to each.
On an idle machine every worker finishes that, so expect about 90 MB.

The smaller cluster below also took a longer history, in which both hospitals are in every run. Before it and after 6,000,
24,000, 42,000 and 60,000 runs, the largest node had 84, 86, 86, 86 and 83 MB with three workers, 76, 79, 80, 81 and 81 MB
with one, and 68, 73, 74, 74 and 74 MB at the hub.

### What held the memory

Found with `smaps`, `mallinfo2`, `sys._debugmallocstats` and a scan of the live blocks in CPython's nearly empty pools.

| Process | Finding |
|---|---|
| A gateway of the hub's leader | 5 MB more live heap than a follower's. OpenSSL's memory BIOs keep their peak size, and each owner's connection had carried large batches. |
| Every gateway | Up to 2 MB of verified certificates, although TLS had just verified the same certificate |
| A replica that has had 1,500 runs open | No more live objects than a follower, but 5 MB of empty pools and 3 to 5 MB of nearly empty ones. CPython returns only empty arenas of 1 MiB. |
| What pinned those arenas | In a hub replica, half of the pools held only the names in three counters that stayed at 0. The rest were mostly entries of the free lists of uvloop and asyncio, which cannot be emptied. |
| Replica and template | Each imported the same 20 MB of asyncio, cryptography and protocol modules |

### Each change's gain

From a smaller cluster with the same process counts: 2 hospitals with three workers and one, 4 gateways per hub node,
2,000 researchers, 40 statistics and 3,000 runs. One run each; followers of one group agree to about 1 MB.

| Change | Three workers | One worker | Hub node |
|---|--:|--:|--:|
| The template is a fork of the replica | 4 | 7 | 7 to 9 |
| It is forked before the replica's own imports | 2 | 1 | 3 |
| Old objects stay frozen in the template, and the attribute cache is cleared before a fork | 2.5 | 0 | 1.5 |
| Four changes together: TLS data in slices of 16 KiB, no certificate cache in gateways, no counter at 0, SQLite's cache emptied by the idle checkpoint | 2 | 3 | 2 |
| Slabs for small objects, on a leader after the history | 7 | 8 | 8 |

The four changes were not measured apart. With two hospitals the slices gain little. At full size the leader's four
gateways had 40 MB of heap against a follower's 20, and now 23 against 20. Emptying SQLite's cache lowers a replica's live
heap by about 2 MB.

`gc.unfreeze` before the template's collection had copied every page with a container. The attribute cache matters because
evicting an entry writes the reference count of its name: 0.5 MB per worker.

### An allocator of our own

No cleanup can empty CPython's arenas, so the small objects need an allocator that returns single pages. The ready-made
ones replace it through `PYTHONMALLOC=malloc`. MB of the group's largest node, before and after the history:

| Allocator | Three workers | One worker | Hub node | CPU: simulator | CPU: allocation loop |
|---|--:|--:|--:|--:|--:|
| CPython's | 82, 87 | 79, 86 | 71, 81 | 1 | 1 |
| glibc, with `malloc_trim` | 85, 86 | 80, 81 | 73, 80 | 1.05 to 1.12 | 1.42 to 1.56 |
| jemalloc 5.3, one arena, decay of 2 s | 121, 84 | 83, 81 | 77, 89 | Not measured | Not measured |
| mimalloc 2.0.9, defaults | 163, 97 | 89, 89 | 88, 93 | Not measured | Not measured |
| Slabs of 4 KiB (`node/_allocator.c`) | 77, 80 | 75, 78 | 67, 73 | 0.98 to 1.00 | 0.95 to 0.97 |

CPU times are of processes that shared one core, three times: eight seeds of the network simulator, and a loop of asyncio
tasks that decode runs. The last four clusters ran at once on three cores. That overloaded the three with `malloc`: half
or more of their history's connections timed out, so their second figures are probably too low. The 121 and 163 are probably
nodes that had not finished renewing their workers.

The ready-made allocators also need the process to be executed again with another environment, and two of them a system
library. The slabs use only `PyMem_SetAllocator`, and pass everything else to CPython's allocator. Their address range
becomes writable in steps; otherwise the engine's `RLIMIT_DATA` would not have counted the first 256 MiB of small objects.

In whole clusters on this machine the CPU times were too noisy to tell: hub replicas used 5.7, 5.7 and 5.0 s for five
bursts without slabs, and 5.9, 5.3 and 5.9 s with them. The first burst after idleness faults the returned pages in again,
about 1,500 in a leader. That cost was not measured apart.

### Rejected, and what remains

- Renewing gateways would need every owner's connection to move, and would empty the request cache before a burst.
- Releasing CPython's empty pools in place would depend on its private pool header, and keep a page in four.
- Filling the free blocks before a fork again gained nothing.
- A hub node still grows by 6 to 8 MB from its first bursts to its plateau, mostly in its gateways' heaps.
- A template that replaces a crashed one is a new interpreter, so it shares nothing with the replica until the node restarts.
- A further worker adds about 7 MB and a further gateway about 8. A node with six workers or seven gateways would exceed 100
  MB. The default for a node with a machine to itself is a worker per core, or up to eight gateways.
- The benchmark's nodes have no `metrics_address`, which imports aiohttp and prometheus_client into the replica.

### Restart

The largest hospital's restart after 30,000 runs fell from 2.6 to 1.1 s at full size, which is no longer more than a hub
node's 1.3 s. A snapshot is still used only once every byte is verified.

| Cause | Change | Gain |
|---|---|---|
| `hashlib.file_digest` takes the GIL twice per 256 KiB, and the event loop is busy replaying the log | Blocks of 8 MiB | A segment of 271 MB beside a busy thread: 3.5 s, against 0.9 s with 4 MiB and 0.55 s with 16 MiB. Alone it takes 0.26 s. |
| 19 segments on 8 threads take three rounds | Up to 32 threads | Not measured apart |
| Hashing began only after the state's checksum, which takes 0.55 s per GB | Both at once | Not measured apart |

After a reboot the two now compete for the disk, so the replica may join its group later than before. A memory map would
need the GIL only once, but a read error would then be a SIGBUS instead of a download from a peer.
