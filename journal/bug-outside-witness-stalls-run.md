# After a hub power loss, an absent hospital that was not in a run kept it open

An independent model tester of histories found it.

## Cause

A claim that may have been released waited for the two outside witnesses, even if the run had a witness of its own.

## Fix

After an epoch's first 20 s, they are awaited only if no remaining hospital of the run has an accepted claim. A run without one still waits until the witness returns or is removed:
that hospital may hold the only record of the exclusion, and going on could charge an excluded hospital.

At first there was no such grace period. A model tester then showed that a healthy outside witness could lose the race with the excluded hospital, if
the run's own witness had been down. That remains possible for one that is absent for longer.

## Tests

`tests/hub/test_restored_answers.py`.
