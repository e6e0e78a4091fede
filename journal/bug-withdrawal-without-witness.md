# A request that was withdrawn after its hospitals' removal was integrated after a hub restore

Independent model testers of histories and of operations found it.

## Cause

With all of its hospitals removed, the hub showed an outcome that no ledger had.

## Fix

The other hospitals witness such an outcome. That alone is not enough, since a restored hub that has lost the removal would not wait for them. So one of
the request's hospitals must have committed its own removal. It reports that record when it syncs, and a pending request with a removed hospital waits
for all hospitals.

Cost: if all of a request's hospitals were unreachable at their removal, it stays pending and the withdrawal gives `UnavailableError`.

## Tests

`tests/hub/test_removals_across_restores.py`.
