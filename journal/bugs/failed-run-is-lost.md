# A hub restore turns a failed run into `ConflictError` (open)

**Today.** A failed run that a client has read returns from that client's copy. One that nobody has read or debited is still lost, and has an expected failure in `tests/hub/test_restore_limits.py`. The rest of this entry is from the time of the bug.

**Found by** an independent model tester of histories. Nothing is charged, and every exclusion has a record.

**Cause.** A run is rebuilt from its signed document, which only a contributor keeps.

**A failed attempt.** A recovery kept the exclusions of such a run, and ended a new submission of its key with them. A model reviewer submitted that key with a lower epsilon:
the run then read `budget_exhausted` although it fitted, and the original call was refused. No record has the run's fingerprint. A run that excluded a hospital at its admission
also stayed lost. A false reason is worse than a refusal, so the attempt was reverted.

**What is left to try.** If no hospital pulled the run, two runs that differ only in their parameters leave equal disks. Each decline and each witness's entry
would have to carry the fingerprint, and a read by id needs the whole document, which an outside witness must not get.

**Test.** `test_a_failed_run_since_the_backup_stays_readable` in `tests/hub/test_restore_limits.py`, as an expected failure.
