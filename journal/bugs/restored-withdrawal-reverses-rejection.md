# A request that was read as rejected became withdrawn after a restore of the hub

An independent model tester of the core found two ways on real processes. In both, the backup had a withdrawal that had timed out, and a later history had shown a rejection.

## Cause

The hub checked for lost votes when a withdrawal began, but not when a backup brought an open one back. It asked an undecided hospital for a veto, which outranks a rejection.

## Fix

Every epoch suspends the open withdrawals. One continues when its request's hospitals have synced and none has voted against it. Otherwise a rejection waits only for the hospitals
that have not synced, since they may have been asked. A veto names its session, so a delayed one cannot commit after its hospital's sync.

## Cost

After a reboot of the hub, an open withdrawal waits for every member that its request names, as a new one already did.

## Tests

The first four tests of `tests/hub/test_withdrawals.py`.
