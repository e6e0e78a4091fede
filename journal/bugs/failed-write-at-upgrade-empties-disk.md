# One failed write in the first start after an upgrade destroyed a replica's state

Suspected by an independent model reviewer, and shown on real processes by an independent model tester of disks.

**Symptom.** A sync of the WAL or the write of the manifest failed during the first start of a new release. The next start reported
"state-1.sqlite does not match its checksum", and counted the disk as empty. With that fault on all replicas, the group's state was lost.

**Cause.** The state machine commits its new format version when it opens the database. The failed start then closed the connection, and
SQLite copies the WAL into the file when its last connection closes. The manifest still had the old checksum. The docstring of `close` said
that it discards those changes, which holds only for an open transaction.

**Fix.** The connection sets `SQLITE_DBCONFIG_NO_CKPT_ON_CLOSE`, so only a checkpoint that has written the manifest changes the file. It is
cleared for a close with an empty WAL, so that an orderly stop still leaves one file.

**Cost.** None.

**Test.** `test_a_commit_without_its_checkpoint_leaves_the_previous_state_valid` in `tests/consensus/test_state_opening.py`.
