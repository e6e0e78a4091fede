# Blobs that grow

## Problem

Each batch of reports became a file on three machines. In a small Burst with real hospitals, `write_blob` took 3.6 of the
gateways' 11.4 CPU s, about 2 ms a file, and `openat` alone was 9% of the hub's samples. Its two syncs were also in series on
every report's path.

## Options

`experiments/blob_writes.py`, three series of 500 writes of 20 KB on ext4 in a busy virtual machine:

| Write | Time, ms | CPU, ms | Cost |
|---|--:|--:|---|
| Temporary file, link, two syncs (d8d1466) | 1.8 to 2.5 | 1.2 to 1.8 | |
| Directly under the final name | 0.9 to 2.0 | 0.5 to 1.5 | A torn file looks whole |
| **Append** | 0.45 to 0.51 | 0.18 to 0.19 | Below |

Segments that hold many blobs were not built. Every process would need an index of them, and collection would need holes or
compaction. Instead the blob itself grows, so an extent is still a file and an offset, and reads and archives are unchanged.

- The state registers a chunk only at its blob's end. So a copy is always a prefix, "has it" is a comparison of sizes, and
  unreferenced envelopes are always a tail, which a truncation erases.
- A store acknowledges every chunk with the incarnation of the first. Otherwise a chunk that follows a fence could be
  acknowledged, and then truncated.
- A repair overwrites in place. Replacing the file would drop a chunk that was appended and acknowledged meanwhile.
- Beyond the fault model, only the missing tail is dropped. Dropping the blob would lose results that a disk still has.
- A blob ends at 256 KiB, because a repair copies all of it and one open run keeps it.

In the same small Burst, file writes then took 0.5 ms a chunk instead of 2.0, and a ninth of the gateways' time instead of a third.

## Wrong guesses

The first plan kept the files and only made fewer, since creating one seemed to cost little beside TLS and Python. That gained
a tenth of the hub's time; see [the batch period](hub-batching.md).

The simulation exposes a missing check for gaps between chunks, but only after a minute of seeds. A unit test covers it.
