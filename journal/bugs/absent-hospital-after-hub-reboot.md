# After a reboot of the whole hub, an absent hospital blocked work even once it was removed

A model's reading of the documents found it. A model reviewer showed that the fixes for restores had added to it: keyed runs waited for hospitals outside them,
a removal gave only a provisional result, and a run could be lost and stay charged.

## Cause

Every epoch was treated as a restore.

## Fix

Those rules now apply only after a [known loss](absent-hospital-after-hub-restore.md). After a reboot, a hospital delays only what it takes part in, and its removal ends that.
If it returns and shows that the hub had been rolled back, its debits stay.

Two waits remain, since a rollback to machine images looks the same. Until the removal, the hospital may hold the only record of its requests and earlier runs. After it, an outcome
that could be the opposite of its record needs `--abandon-records`: the brief's rule on `integrated` and `rejected` ranks above availability. The admin knows whether any
machine was rolled back, and if none was, that option gives up nothing.

Cost: after a rollback that only the removed hospital could show, its integrated request can be withdrawn, and its earlier run ends without it.

## Tests

`tests/hub/test_recovery.py`.
