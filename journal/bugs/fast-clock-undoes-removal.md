# A lost admission from a fast clock undid a removal after a restore and a reboot

An independent model tester of histories found it.

## Cause

A change after a restore outranks lost ones whatever their clocks, but the next epoch forgot that.

## Fix

A reboot during a recovery keeps that order.

## Tests

`test_a_reboot_lets_no_lost_admission_undo_a_removal_since_the_restore` in `tests/hub/test_recovery.py`.
