# A hospital kept its longer backup over the copy of a hub that had only lost power

An independent model tester of the core found it on real processes. The backup was of a history that an earlier loss of both copies had ended. A later budget, a cap and an import were undone, and a
count gave about 100 patients in place of 5,000. The hospital did stop for a confirmation.

## Cause

The fix of [the opposite case](rebooted-ledger-adopts-ended-history.md) preferred a rebooted copy only on the hospital's side. Otherwise the longer branch won.

## Fix

The rule is now symmetric. A branch with a `LossEntry` after the fork wins, since only a loss starts a later branch. Among equals, a copy that was not restored wins. Length decides last.
The first version had [those two rules in the other order](disk-image-replaces-newest-backup.md).

The first rule is needed for this bug too. The hospital tells the hub of its missing receipts before it adopts anything, so after a crash in between, both copies count as lost.
The debits and blocks of the other branch are repeated as before.

## Tests

`test_a_backup_from_before_a_double_loss_undoes_no_later_change` in `tests/simulation/test_forked_ledgers.py`, and two tests of `should_adopt` in `tests/owner/test_double_losses.py`.
