# After a failed fsync, the next reboot lost the log or the database

**Found by** an independent model tester of the core. Thinly provisioned storage was full for 4 s. The replicas
restarted and acknowledged more work, and after a clean reboot all three were damaged.

**Cause.** Linux keeps the pages of a failed fsync in its cache, marked clean. The restart verified them from there, and
its own fsync wrote nothing.

**Fix.** A start copies the last segment unless the witness names its last record, and writes the database pages in the
WAL again. Cost: such a start needs space for that copy.

**Tests.** `tests/consensus/test_failed_syncs.py`.
