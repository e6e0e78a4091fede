# After a restart of the hub, a down hospital's plain runs block checked runs

An independent model tester of charges found it on real processes. A margin and a fit were refused, uncharged, in 2 of 2 attempts.

## Cause

A replica knew that a run [had no check](down-hospital-blocks-checked-runs.md) only if it saw the admission live. It took any other run for a checked one, which avoided a wasted charge.

## Fix

The hub no longer needs the distinction: a run may pass any open run of a silent hospital, [without that hospital](down-hospital-blocks-checked-runs.md).

## Test

`test_a_run_passes_a_silent_hospital_only_without_it` in `tests/hub/test_reservations.py`.
