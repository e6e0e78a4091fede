# A start on a full disk reported damaged storage

**Found by** an independent model tester of whole journeys, in a node's log.

**Cause.** Completing an interrupted checkpoint needs a new WAL index. Without space for it, SQLite reports an I/O error instead of a full disk, and the replica
set its files aside as unreadable until the next start.

**Fix.** That error stops the start and leaves the files in place, as a full disk otherwise does.

**Test.** `test_full_disk_during_recovery_does_not_count_as_damage` in `tests/consensus/test_consensus_storage.py`.
