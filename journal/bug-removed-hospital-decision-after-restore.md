# After a hub restore, a status omitted a removed hospital's revocation

**Found by** seed 880176 of `hub_loss_campaign`. It was not tried on real processes.

**Symptom.** A removed hospital synced, and its revocation was acknowledged. The hub was restored again, and showed `approved` until that hospital reconnected.
No run was affected: runs exclude a removed hospital, and its own ledger blocks the request.

**Cause.** A recovery does not await a hospital that the backup has as removed, although such a hospital's [decisions count](bug-removed-hospital-approval.md).

**Fix.** After a known loss of history, its approvals and missing decisions read `unknown` until it syncs or the admin abandons its records.
A read waits for it only during the recovery and its grace period.

**Cost.** For a hospital that has left, they stay `unknown` after each restore until `hospital remove NAME --abandon-records`.

**Test.** `test_a_status_omits_no_revocation_by_a_removed_hospital` in `tests/hub/test_restore_limits.py`.
