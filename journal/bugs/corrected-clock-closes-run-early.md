# Correcting a slow hub clock across a restart of the whole hub closed open runs early

**Today.** Fixed in release 0.4, in which no wall clock affects a deadline. `tests/simulation/test_hub_deadlines.py` has no expected failure. The rest of this entry is from the time of the bug.

An independent model tester of the core found it: a run of 90 s ended within 15 s. The excluded hospitals were not charged.

## Cause

When every timer was lost, a run's age was the slowest clock minus its admission time, which one machine had stamped.

## Fix

A stamp that is far from a replica's clock already made all replicas commit their clocks and timers. The state now keeps those, by machine. After a restart each clock is compared
with its own stamp, and the longest remaining time counts. One latest stamp for all machines would have let a steadily fast clock close runs late.
After a known loss of history the admission's stamp and the fastest clock still decide, so that [no expired run reopens](restore-reopens-expired-run.md).

A replica that applied an admission late first commits a late stamp. That was accepted as a cost, until a model reviewer had a hospital included and charged 10 s after
the deadline, with correct clocks. A replica now commits its timers again whenever another's has corrected one.

## What remains

A run that a slow clock admitted still closes early after a restore or a vouch, and after an outage in which every clock was corrected. No disk tells the second from a longer outage.
In the first, a replica could use its own stamp. That was not tried: it covers only a clock that stays slow, and a fast clock that is corrected would reopen an expired run.

## Tests

`test_the_correction_of_one_slow_clock_during_an_outage_closes_no_run_early` in `tests/simulation/test_hub_deadlines.py`, with an expected failure for a restore,
and the case "pause and power loss" of `test_a_run_closes_at_its_deadline`.
