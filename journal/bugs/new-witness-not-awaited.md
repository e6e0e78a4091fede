# A restored hub did not await a witness that had joined after its backup

An independent model tester of histories found it: `rejected` became `withdrawn`. In a second case, a hospital's admission ended the wait for the outside witness of its request.

## Cause

Any member could witness an admission, but the hub awaited only the hospitals in its backup.

## Fix

Earlier members commit each new hospital's joining, and a recovery awaits every hospital that they name. Until one has, the new hospital witnesses no removal or admission.
A [recovery](absent-hospital-after-hub-restore.md) covers the second case.

Cost: up to three ledger entries in the network for each hospital that joins.

## Tests

`test_a_witness_that_is_newer_than_the_backup_is_awaited` and `test_an_admission_does_not_end_the_wait_for_an_outside_witness` in `tests/hub/test_recovery.py`.
