# One unreadable blob ended a hub node at every start

**Found by** an independent model tester of the core. EIO on one file gave exit code 70 at each start.

**Cause.** The verification took a failed read for a failed write.

**Fix.** An unreadable copy counts as damaged, and its repair creates a new file. Overwriting failed on real ext4, which
first reads a partly written block. An unreadable log or database still ends the node: an error that passes must not
empty a majority's disks.

**Tests.** `test_unreadable_copy_is_replaced`.
