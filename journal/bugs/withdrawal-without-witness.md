# A request that was withdrawn after its hospitals' removal was integrated after a hub restore

Independent model testers of histories and of operations found it.

## Cause

With all of its hospitals removed, the hub showed an outcome that no ledger had.

## Fix

The other hospitals witness such an outcome, and after a [known loss](absent-hospital-after-hub-restore.md) a pending request waits for all hospitals.

The first version also needed one of the request's hospitals to have committed its own removal. If all were unreachable then, the request could never be withdrawn.

## Tests

`tests/hub/test_removals_across_restores.py`.
