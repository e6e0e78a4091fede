# Runs that were open at the upgrade of a 0.1 hub never ended while a hospital ran 0.1

An independent model tester of operations found it.

## Cause

They count as runs of an earlier epoch, and awaited a sync that release 0.1 never sends.

## Fix

Such a hospital is awaited only after an epoch, as for requests.

## Tests

`test_a_run_from_before_an_upgrade_excludes_a_hospital_of_release_0_1` in `tests/hub/test_recovery.py`.
