# A hospital's restore refunded a partial that was read before a restore of the hub

An independent model tester of histories found it: epsilon 11 of 10.

## Cause

A key was repeated after a hub restore, while its first contributor was removed. When that hospital synced, the hub kept the new result and dropped the hospital's verdict.
After its own restore the hospital asked again, and the new run's `removed` voided the debit.

## Fix

The hub stores an accepted verdict on a run that the hospital was never offered, also if the run is archived. It also outranks a witness's exclusion, which the same tester showed to be a second path.

## Tests

`test_a_restored_hospital_gets_no_refund_from_a_repeated_run` in `tests/hub/test_recovery.py`.
