# A hub restore turns a failed run into `ConflictError` (open)

**Today.** A failed run that a client has read returns from that client's copy. One that nobody has read or debited is still lost, and has an expected failure in `tests/hub/test_restore_limits.py`. The rest of this entry is from the time of the bug.

**Found by** an independent model tester of histories. Nothing is charged, and every exclusion has a record.

**Cause.** A run is rebuilt from its signed document, which only a contributor keeps.

**A failed attempt.** A recovery kept the exclusions of such a run, and ended a new submission of its key with them. A model reviewer submitted that key with a lower epsilon:
the run then read `budget_exhausted` although it fitted, and the original call was refused. No record has the run's fingerprint. A run that excluded a hospital at its admission
also stayed lost. A false reason is worse than a refusal, so the attempt was reverted.

**Today** the run is not found, and its idempotency key starts a new one. A run that the backup has is `interrupted`, and fails again when it is resumed.

**Why no fix removes it.** A run can fail while none of its hospitals is reachable. If its client has not read it either, only the hub's disks ever had it, and after the restore
every disk is as if it had never been submitted. A copy at a hospital before each acknowledgment would let absent hospitals stop submissions. Nothing was charged or shown for the lost run.

**Test.** `test_a_failed_run_that_nobody_has_read_or_debited_is_not_computed_again` in `tests/hub/test_restore_limits.py`, as an expected failure.
