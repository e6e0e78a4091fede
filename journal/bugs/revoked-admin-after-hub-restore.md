# A restored hub kept what a revoked admin changed before the revocation returned

An independent model tester of operations found it: a removed hospital was admitted again for good.

## Cause

A change after the restore wins over recovered ones, and the hub did not record its author.

## Fix

During a recovery the hub notes each change with its admin. At the end, each hospital gets the last change whose admin is not revoked. No run starts in between.

A revoked admin who abandons every hospital that has her revocation ends the recovery without it. Publishing the list prevents that.

## Tests

`test_an_admission_by_a_revoked_admin_is_undone` in `tests/hub/test_recovery.py`.
