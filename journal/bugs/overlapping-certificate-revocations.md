# Overlapping `certificate revoke` commands lost confirmed revocations

**Found by** independent model testers of operations and of limits.

**Symptom.** With two commands at a time, 5 of 20 researchers whose revocation was confirmed were still accepted after
`publish`.

**Cause.** The authority read its list, slept until the next second and rewrote it, without a lock and through one
temporary name. `sign` and `renew` had the same gap between their checks and their record. A review also suspected the
append to `issued/NAME.pem`: a failed write did leave a record that no command could parse.

**Fix.** Every method that changes the directory holds a `flock` on `ca.pem`, and a record is replaced atomically.

**Test.** `tests/deploy/test_revocation_finality.py`: `test_overlapping_commands_keep_every_revocation` and
`test_a_failed_write_of_a_certificate_record_does_not_block_revocation`.
