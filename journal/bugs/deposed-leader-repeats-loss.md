# A deposed leader declared a loss a second time

The simulator's stricter rule for a `LossEntry` found it in one of about 300 seeds. It was not run on real processes.

## Cause

A leader compared the two copies of the ledger, and lost its leadership before it recorded the loss. The new leader recorded it and synced. The first one's command was then forwarded, and appended
another `LossEntry`, which voids any listing, confirmation and approval in between.

## Fix

The command names the session that was current at the comparison, and is refused if another has started.

## Test

`test_a_deposed_leader_does_not_declare_a_loss_again` in `tests/owner/test_double_losses.py`.
