# Every node below 100 MB at full size

Background and method: [Command times, idle memory and a month of history](footprint.md).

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

## What held the memory

Found with `smaps`, `mallinfo2`, `sys._debugmallocstats` and a scan of the live blocks in CPython's nearly empty pools.

| Process | Finding |
|---|---|
| A gateway of the hub's leader | 5 MB more live heap than a follower's. OpenSSL's memory BIOs keep their peak size, and each owner's connection had carried large batches. |
| Every gateway | Up to 2 MB of verified certificates, although TLS had just verified the same certificate |
| A replica that has had 1,500 runs open | No more live objects than a follower, but 5 MB of empty pools and 3 to 5 MB of nearly empty ones. CPython returns only empty arenas of 1 MiB. |
| What pinned those arenas | In a hub replica, half of the pools held only the names in three counters that stayed at 0. The rest were mostly entries of the free lists of uvloop and asyncio, which cannot be emptied. |
| Replica and template | Each imported the same 20 MB of asyncio, cryptography and protocol modules |

## Each change's gain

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

## An allocator of our own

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

## Rejected, and what remains

- Renewing gateways would need every owner's connection to move, and would empty the request cache before a burst.
- Releasing CPython's empty pools in place would depend on its private pool header, and keep a page in four.
- Filling the free blocks before a fork again gained nothing.
- A hub node still grows by 6 to 8 MB from its first bursts to its plateau, mostly in its gateways' heaps.
- A template that replaces a crashed one is a new interpreter, so it shares nothing with the replica until the node restarts.
- A further worker adds about 7 MB and a further gateway about 8. A node with six workers or seven gateways would exceed 100
  MB. The default for a node with a machine to itself is a worker per core, or up to eight gateways.
- The benchmark's nodes have no `metrics_address`, which imports aiohttp and prometheus_client into the replica.

## Restart

The largest hospital's restart after 30,000 runs fell from 2.6 to 1.1 s at full size, which is no longer more than a hub
node's 1.3 s. A snapshot is still used only once every byte is verified.

| Cause | Change | Gain |
|---|---|---|
| `hashlib.file_digest` takes the GIL twice per 256 KiB, and the event loop is busy replaying the log | Blocks of 8 MiB | A segment of 271 MB beside a busy thread: 3.5 s, against 0.9 s with 4 MiB and 0.55 s with 16 MiB. Alone it takes 0.26 s. |
| 19 segments on 8 threads take three rounds | Up to 32 threads | Not measured apart |
| Hashing began only after the state's checksum, which takes 0.55 s per GB | Both at once | Not measured apart |

After a reboot the two now compete for the disk, so the replica may join its group later than before. A memory map would
need the GIL only once, but a read error would then be a SIGBUS instead of a download from a peer.
