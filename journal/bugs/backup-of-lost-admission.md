# A backup from a lost history loses a later result

**Today.** Fixed in release 0.4, whose results have signed closures. The test is in `tests/hub/test_closures.py`, and passes. The rest of this entry is from the time of the bug.

**Found by** an independent model tester of histories, in a random load and then in a script on real processes.

**Symptom.** A hub backup has a run that excludes a removed hospital. A restore of an older backup loses that admission, and the same idempotency key
then gives a complete result. A restore of the newer backup makes that result raise `ConflictError` for good, and its debits stay.

**Cause.** Not examined beyond the trigger: the backup's exclusion contradicts the partial that the hospital returns. No fix has been tried.

**Test.** An expected failure, `test_a_result_survives_a_backup_from_a_history_that_was_itself_lost` in `tests/hub/test_restore_limits.py`. There, without processes, the result
returns with the backup's exclusion instead.

**Reverted attempt.** Commit 5f7be33 passed this bug's test. With 5f7be33 and f1ea0fa, a hub of 0.1 no longer started after its upgrade ("SQLite has rolled back the
applied state"), so both were undone. The unconfirmed suspect is the table that 5f7be33 creates in the constructor of `RunTable`.
