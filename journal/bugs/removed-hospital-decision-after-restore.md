# After a hub restore, a status omits a removed hospital's revocation

**Today.** Fixed in release 0.4. The test is in `tests/hub/test_votes.py`, and passes. The rest of this entry is from the time of the bug.

**Found by** seed 880176 of `hub_loss_campaign`. It was not tried on real processes.

**Symptom.** A removed hospital synced, and its revocation was acknowledged. The hub was restored again, and showed `approved` until that hospital reconnected.
No run was affected: runs exclude a removed hospital, and its own ledger blocks the request.

**Cause.** A recovery does not await a hospital that the backup has as removed, although such a hospital's [decisions count](removed-hospital-approval.md).

**Fix.** None was tried. Its decisions could read `unknown` until it syncs, which for a hospital that has left is for ever, with a wait of 2 s in each read. Or another hospital could witness the decision first.

**Test.** `test_a_status_omits_no_revocation_by_a_removed_hospital` in `tests/hub/test_restore_limits.py`, as an expected failure.

**Reverted attempt.** Commit f1ea0fa passed this bug's test. With 5f7be33 and f1ea0fa, a hub of 0.1 no longer started after its upgrade ("SQLite has rolled back the
applied state"), so both were undone. The unconfirmed suspect is the table that 5f7be33 creates in the constructor of `RunTable`.
