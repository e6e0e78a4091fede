# The backup of a running node never succeeded once its state was large

Found by an independent model tester of the operator's tools, who delayed the copy of the state file by 20 s.

**Symptom.** With one run every 17 s, `node backup` failed five times and advised backing up another replica, which failed in the same way.

**Cause.** The command copies the manifest and then the database, and verifies the copy. Any checkpoint in between breaks the checksum, and one
follows every 10 idle seconds. So a copy that takes longer than the gap between runs could never pass.

**Fix.** The command holds a shared `flock` on the database during that copy, and the replica starts no checkpoint meanwhile, as during a
snapshot's transfer. The command first waits for a running checkpoint. The kernel releases the lock of a killed command.

**Cost.** The log and the WAL grow during the copy, the log to at most 4 GiB, and a restart in that time replays more.

**Test.** `tests/consensus/test_deferred_checkpoints.py`.
