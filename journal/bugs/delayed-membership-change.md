# A paused hub replica undid an acknowledged removal or admission

An independent model tester of histories found it, by script and twice in a random load.

## Cause

The call had no identity. A hedged copy waited in the paused replica, which committed it after the opposite change.

## Fix

The client first draws a number from the log, and a change applies only over a lower number and within its epoch. A change that the opposite one overtakes
gets `ConflictError`. At first the client repeated it, and in simulation two admins then undid each other five times.

Cost: one more commit. Removing an unreachable hospital takes 2 s.

## Tests

`tests/hub/test_removals_across_restores.py`.
