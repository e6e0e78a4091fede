# An import that did not fit filled every disk, and the replicas exited

Found by an independent model tester of the operator's tools, with a small tmpfs for each replica.

**Symptom.** The import failed and left no free byte on any replica. `group wait` passed, and all three exited within 40 s, at their next
log write. If only one disk was too small, that replica filled it with a fetch after each start: 8 restarts in 57 s. It never deleted the
replaced snapshot, although that would have made room.

**Cause.** Nothing compared a snapshot with the free space, and a failed write left the staged files until the next start. A replica deleted a
replaced snapshot only once it had the current one itself.

**Fix.** Each chunk of an upload, and a whole fetch, must leave a reserve of 256 MiB, or a quarter of a smaller disk. A failed write deletes
the staged files. A replica deletes a replaced snapshot once it or a majority has the current one. The health check names a fetch that does
not fit, and a disk with under half of the reserve free.

**Cost.** The last 256 MiB of a disk hold no snapshot. A replica with room for one snapshot has no rows for the 10 minutes for which it
keeps the replaced one.

**Tests.** `tests/owner/test_snapshot_space.py`, `test_a_replica_without_the_successor_deletes_once_a_majority_has_that` in
`tests/owner/test_snapshot_retention.py`, and `tests/node/test_health_problems.py`.
