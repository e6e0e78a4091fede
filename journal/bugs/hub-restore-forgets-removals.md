# A restored hub forgot hospital removals and certificate revocations

It was noticed on first following the restore procedure, and answered with a manual step.

## Cause

Only the hub's log had the removals. Hospitals had the revocation list, and never returned it.

## Fix

Every reachable hospital commits a removal or admission, and the call returns once another hospital has. A change that the admin makes after the restore wins over
recovered ones. A removed hospital cannot report its own admission. A hospital publishes its revocation list before it syncs.

Both apply again only when a hospital that has them reconnects. [Runs wait for that](absent-hospital-after-hub-restore.md).

## Tests

`tests/hub/test_removals_across_restores.py`, `tests/faults/test_hub_restores.py` and the campaign `hub_loss_campaign`.
