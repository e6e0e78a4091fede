# After a rollback, a removed hospital's proof and partials were dropped, and a paid result was lost

An independent model tester found it in the first version of the hub's [recovery](absent-hospital-after-hub-restore.md).

**Cause.** Only an awaited hospital could start a recovery.

**Fix.** Any hospital can start an epoch's first recovery, and is then awaited.

**Test.** `test_a_removed_hospital_can_be_the_first_to_show_a_rollback` in `tests/hub/test_lost_results.py`.
