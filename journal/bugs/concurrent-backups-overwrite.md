# Concurrent backups to one path overwrote each other

**Found by** an independent model tester of the operator's tools. Several commands succeeded, and one file remained.

**Cause.** The test for the file came long before the rename.

**Fix.** The path is created exclusively just before the rename.

**Tests.** `test_a_backup_does_not_overwrite_one_that_finishes_first`.
