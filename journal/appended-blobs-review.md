# A review of appended blobs

The simulation's blob writes are atomic, and its backups are copies of a disk. This review used real files and clusters.

## What broke

| Fault | Evidence | Fix |
|---|---|---|
| A backup never checked its blobs | A voter that had just caught up its log gave a backup with 8 confirmed runs and none of their 12,928 bytes | Apply the copied log, verify each referenced blob, and wait for repairs or refuse |
| A chunk that was queued behind a failed sync was acknowledged | Its own sync succeeded, though the file's name or the previous chunk was not durable | The copy takes no further chunk |
| A killed gateway left envelopes in a temporary file | Only a restart of the node deleted it. It was never served. | Writers lock the file, and each pass deletes unlocked ones |
| A repair that was killed before its sync counted as complete | The next pass saw the full size in the page cache | A temporary file marks the repair, and the pass syncs its blob |
| A learner could count toward a later chunk's quorum without having to keep the blob | The state kept only the first chunk's stores | It keeps those of every chunk |

Each has a test that fails without its fix. The second, fourth and fifth lose data only together with further faults.

A backup could instead ask the node for its health. That fails for a stopped node, and a healthy one may lack the chunks of its
last two passes. Syncing every blob at a start would also cover a killed repair, but would delay each start on a slow disk.

## What held

`tests/hub/test_blob_faults.py` covers copies torn at every byte, repeated and reordered chunks, and repairs, collections and
archives that race an append. `tests.faults.blob_soak` passed after the fixes. In 50,859 simulated commands, every change of
an owner's record was marked for the next checkpoint.

## What remains

- If two disks of three are lost and the third has a torn chunk of full length, the blob is neither repaired nor dropped. Every
  store stays unhealthy.
- A store verifies 16 MiB a pass after a start, and is healthy meanwhile. The check before a removal compares only sizes.
- A backup can hold a refused envelope that was not erased yet.
