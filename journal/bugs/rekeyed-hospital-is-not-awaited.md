# A restored hub confirmed a removal without a hospital that had new keys

**Found by** an independent model tester of operations.

**Symptom.** One of three hospitals was revoked and got new keys. The hub was restored from before that, and `hospital remove` of another succeeded with one holder. After a second restore, the removed hospital answered a run and was charged.

**Cause.** A change need not wait for a hospital whose group is revoked and which has not connected since. The hub judged that by the backup's last leader, which had the old key.

**Fix.** After a known loss, a revoked hospital that has not synced counts as absent until it is removed too. The tester's removal now exits with 7, and names that hospital.

**Cost.** In that state, the admin must also remove a revoked hospital before her changes succeed without it, as the guide already advised.

**Test.** `test_a_revoked_member_that_may_have_new_keys_must_store_a_removal` in `tests/hub/test_departures.py`.
