# The slow clock of an absent hub replica closed a run early

An independent model tester of histories found it: after 1 s of 300.

## Cause

After all replicas had restarted, the run's age came from the clocks of those that answered. The absent one had stamped its admission.

## Fix

Wall clocks are used only if every machine answers. Otherwise the run gets a whole deadline from the restart.
After a restore that [reopened expired runs](restore-reopens-expired-run.md), so the rule now applies only without a known loss of history.

## Tests

`test_the_slow_clock_of_an_absent_replica_closes_no_run_early` in `tests/simulation/test_hub_deadlines.py`.
