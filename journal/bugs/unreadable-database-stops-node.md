# An unreadable database ended a node at every start

**Found by** a model reviewer of the storage fixes, with one block of ext4 that returned EIO.

**Cause.** Only a failed checksum counted as damage.

**Fix.** Files that give EIO twice at a start move to `damaged/`, and the replica recovers from its peers. We had first
declined this, since a transient error of shared storage could then empty a majority. So a marker stays until the replica
is active again, and until then each start tries the old files again. At first it ended with the first new entry, and an independent
model tester showed that a leader without a majority still sends those, so the group needed a vouch. They move by hard links, so that a crash
leaves one whole set.
The marker of a restore stays as long, or the returning files would look like a reboot.

Cost: after a transient error on a majority, the operator restarts those replicas, as `group status` advises.

**Tests.** `tests/consensus/test_unreadable_database.py`, and the storage soak in `tests/faults/test_changed_nodes.py`.
