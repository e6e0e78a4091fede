# After a hub restore, a request got more runs than `max_runs`

Independent model testers of regressions and of reboots found two ways. With every hospital up, a request with `max_runs` 1 got a second run after 5 s.
With the hospital of its first two runs absent, one with `max_runs` 2 got four.

## Cause

A gateway shared one fetch of a request among all callers. A researcher's fetch waits for the hospitals' syncs, and a hospital's sync waited for that fetch, until the sync window expired.
And the hub admitted runs by its own count while it knew that a hospital might hold lost ones.

## Fix

Only researchers share a fetch. After a known loss, a run that counts toward `max_runs` is refused while a member that its request names has not synced.
No narrower rule is safe: a run may name any subset of the datasets, so the absent hospital can hold any number of them.

## Cost

After a restore, an absent hospital stops the runs of every request that names it, until it returns or is removed. A mere reboot stops none.

## What remains

The admin's removal ends that wait, and the runs that only the removed hospital holds are then not counted. In one history that hospital alone has answered `max_runs` lost runs,
and in the other none. While it is absent, the disks and messages are equal. Refusing in both would let one hospital that has left end all of its requests at every later restore.
Waiting for its revocation too would only move the same guess to the authority. Each remaining hospital still enforces `max_runs` on its own debits, so none answers more runs than it approved.

## Tests

`tests/hub/test_changes_after_loss.py`, and an expected failure in `tests/hub/test_restore_limits.py`.
