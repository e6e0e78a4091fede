# A restored hub refused a removed hospital's sync, and that hospital's next restore lost its debits

An independent model tester of histories found it: epsilon 20 of 10.

## Cause

Once all members had synced, a removed hospital got no session, so it never sent its receipts again.

## Fix

A removed hospital gets a session until it has synced in the epoch.

## Tests

`test_a_removed_hospital_can_sync_after_all_others` in `tests/hub/test_recovery.py`.
