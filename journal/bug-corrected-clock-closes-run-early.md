# Correcting a slow hub clock across a restart of the whole hub closes open runs early (open)

An independent model tester of the core found it: a run of 90 s ended within 15 s. The excluded hospitals are not charged.

## Cause

When every timer is lost, a run's age is the slowest clock minus its admission time, which one machine stamped.

## Not fixed

The run could keep the latest of all machines' stamps. A fast clock would then [reopen an expired run](bug-restore-reopens-expired-run.md) after a restore, which changes a
final answer. Keeping two stamps for each run would avoid that, and was not tried.

## Tests

The expected failure in `tests/simulation/test_hub_deadlines.py`.
