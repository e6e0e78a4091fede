# After a hub power loss, an absent hospital that was not in a run kept it open

An independent model tester of histories found it.

## Cause

A claim that may have been released waited for the two outside witnesses, even if the run had a witness of its own.

## Fix

They are awaited only if no remaining hospital of the run has an accepted claim. A run without one still waits until the witness returns or is removed:
that hospital may hold the only record of the exclusion, and going on could charge an excluded hospital.

## Tests

`tests/hub/test_restored_answers.py`.
