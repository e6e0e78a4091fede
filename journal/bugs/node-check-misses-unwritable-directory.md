# `node check` passed although the node could not write its state

**Found by** an independent model tester of upgrades. With a read-only `consensus/`, `blobs/` or `snapshots/` the command exited with 0, and the node then
failed at its start, its first run or an import.

**Cause.** The check wrote only to the data directory itself.

**Fix.** It also creates a temporary file in each of the three.

**Test.** `tests/deploy/test_disk_check.py`.
