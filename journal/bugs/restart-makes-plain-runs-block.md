# After a restart of the hub, a down hospital's plain runs block checked runs (open)

An independent model tester of charges found it on real processes. A margin and a fit were refused, uncharged, in 2 of 2 attempts.

## Cause

A replica knows that a run [had no check](down-hospital-blocks-checked-runs.md) only if it saw the admission live. It takes any other run for a checked one, which avoids a wasted charge.

## Fix

None was attempted. The admission would have to store whether the run was checked.

## Test

`test_a_plain_run_at_a_silent_hospital_is_stalled_after_a_restart` in `tests/hub/test_reservations.py` is expected to fail. Its fix also changes the case `unknown` of `test_only_a_plain_run_is_stalled_at_a_silent_hospital`.
