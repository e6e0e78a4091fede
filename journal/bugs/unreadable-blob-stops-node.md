# One unreadable blob ended a hub node at every start

**Found by** an independent model tester of the core. EIO on one file gave exit code 70 at each start.

**Cause.** The verification took a failed read for a failed write.

**Fix.** An unreadable copy counts as damaged, and its repair creates a new file. Overwriting failed on real ext4, which
first reads a partly written block. A model tester of histories then met the same error in an erasure, which each start
repeats before it verifies. A failed erasure or truncation of an unreadable copy now counts as damage too.

**Tests.** `test_unreadable_copy_is_replaced` and `test_unreadable_copy_with_a_pending_change_is_replaced`.
