# A hub that was restored from a backup of 0.1 awaited no absent hospital

An independent model tester of operations found it: `integrated` read `pending`, `max_runs` was passed, and a paid result was lost.

## Cause

A hospital of 0.1 is not awaited until an epoch makes its upgrade doubtful. The restore's epoch began under the old rules, which skip that step.

## Fix

Every recovery makes the upgrades doubtful.

## Tests

`test_a_backup_of_release_0_1_awaits_every_hospital` in `tests/hub/test_recovery.py`.
