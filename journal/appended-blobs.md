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

## The rules in release 0.6

A gateway appends the partials and receipts of each batch of reports, as one chunk, to its current blob on all
voters. Once a majority of them has synced the chunk, the gateway proposes the reports with the locations.
The receipt and the verdicts apply together. A new blob starts after 4 MiB, after any failure, and when a store lags by 16 chunks. Voters later fetch every
blob, and a voter's [backup](../docs/operations.md#back-up) is verified to have each one that its log references.

| Event | Rule |
|---|---|
| A store restarts, perhaps with an old or empty disk | It commits a new incarnation, which voids its acknowledgments of chunks that are not referenced yet. It then fetches the referenced ones, smallest first. Until it has them it is unhealthy, but its replica votes. |
| A chunk is never referenced | Nor is any later one of its blob. The store commits a new incarnation, and truncates or deletes the file if the chunk is still unreferenced. That follows after about 3 s, or 30 s while 50 runs are open. |
| A claim is refused | Every store overwrites that envelope with zeros. Envelopes never enter the log. |
| An item fails its checksum | It is read from a peer. Each store verifies its files after a start and daily, and merges the copies of a damaged one item by item. Items that are intact on no machine are dropped, and the hub asks the hospitals for them. |
| No majority of the stores has answered a gateway for 1 s | It withholds health checks and progress notices from hospitals and researchers, so they move to another machine. After a few seconds, the machine also reports a health problem. |
| A write fails | The node exits, as it does for its log. |
| A voter is added | The call succeeds only once a majority of the larger group has verified its copy of every blob. Until then the group can lose no more disks than before. |
| A machine is removed | The removal is refused until enough of the remaining voters have verified their copy of every blob. For a learner, only the blobs that release 0.2 wrote to it count. |
| No machine has a blob, or its end | This takes more lost disks than the [fault model](../docs/guarantees.md#fault-model) allows. Once every machine has answered, the hospitals send the missing partials and receipts again. So a learner that is gone must be removed. |

A gateway loads a result only when its connection has room for it: at most 64 MiB of results at a time, and 256 MiB of
buffers in all. A result never passes through the replica. Run lists count toward the same limits, in pages of 1 MiB.
