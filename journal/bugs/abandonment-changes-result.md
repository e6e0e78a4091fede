# Abandoning a contributor turned a `complete` result into `incomplete`

An independent model tester found it in the first version of the hub's [recovery](absent-hospital-after-hub-restore.md).

**Cause.** A run that was open in the backup excluded the abandoned hospital as `removed`.

**Fix.** Such a run is lost. That costs the other hospitals' partials even if nothing was read.

**Test.** `test_an_abandonment_ends_the_recovery_and_changes_no_result` in `tests/hub/test_recovery.py`.
