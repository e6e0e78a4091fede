# After a rollback of the hub to images, a revoked admin's removal stayed

**Found by** an independent model tester of the fixes to the hub. Open.

**Symptom.** The hub returned to machine images from before a revocation, while every hospital was down. It admitted a revoked researcher's run, and a revoked admin removed a hospital. That removal stayed after the hospitals had returned her revocation.

**Cause.** The images have the old `NAME.crl`, and look like a reboot. Taking the certificates while every holder is absent is exception 3. A removal is provisional only after a known loss.

**An option that was not built.** Every removal could be provisional while most members have not reconnected since a reboot. If those members are gone for good, it would stay provisional, and the routine revocation of that
admin's certificate would undo it months later. That needs a further rule for ending the provisional state, in the part of recovery whose rules have regressed most often. Another admin can reverse the change, and it releases nothing.

**Tests.** `test_a_revocation_survives_a_rollback_although_no_hospital_returns` and `test_a_removal_by_a_revoked_admin_is_undone_once_a_rollback_is_shown` in `tests/hub/test_restore_limits.py` are expected to fail.
