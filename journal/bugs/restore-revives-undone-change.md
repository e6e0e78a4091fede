# A restore revived the undone change of a revoked data owner

Found by an independent model tester of the operator's tools: epsilon 21 was spent on a budget of 10.

**Cause.** The undo only left her change out of the receipts. The next receipt ended with a record that a backup from before the undo also had,
so that backup took all earlier records as acknowledged.

**Fix.** Receipts name an undo as they name a recovery. A ledger that lacks it resumes from the receipt before, and makes the undo again.

**Test.** `test_a_backup_from_before_the_undo_revives_no_change` in `tests/owner/test_revoked_changes.py`.
