# A hospital's newest backup yielded to an ended history in the hub's disk images

An independent model tester of restores found it on real processes. A lower budget, a cap and an import were undone, and a count gave 100 in place of 5,000. The hospital did stop for a confirmation.

## Cause

[An earlier fix](longer-backup-replaces-rebooted-hub-copy.md) ranked a copy that was not restored above a branch with a `LossEntry`. A hub that returns to images counts as rebooted, not restored.

## Fix

The `LossEntry` now ranks first.

## Test

`test_a_backup_that_follows_a_loss_wins_over_an_earlier_image` in `tests/owner/test_double_losses.py`.
