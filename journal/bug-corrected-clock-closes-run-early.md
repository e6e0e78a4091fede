# Correcting a slow hub clock across a restart of the whole hub closed open runs early

An independent model tester of the core found it: a run of 90 s ended within 15 s. The excluded hospitals were not charged.

## Cause

When every timer was lost, a run's age was the slowest clock minus its admission time, which one machine had stamped.

## Fix

A stamp that is far from a replica's clock already made all replicas commit their clocks and timers. The state now keeps those, by machine. After a restart each clock is compared
with its own stamp, and the longest remaining time counts. One latest stamp for all machines would have let a steadily fast clock close runs late.
After a known loss of history the fastest clock still decides, so that [no expired run reopens](bug-restore-reopens-expired-run.md).
It is compared with the median stamp if three machines have committed one, and otherwise with the admission's.

A replica that applied an admission late first commits a late stamp. That was accepted as a cost, until a model reviewer had a hospital included and charged 10 s after
the deadline, with correct clocks. A replica now commits its timers again whenever another's has corrected one.

## What remains

A run closes early, and its pending hospitals are not charged, in three cases. Each has a twin with the same disks and clocks in which it must close.

| Case | Its twin |
|---|---|
| Every clock jumps ahead during an outage | The outage was that much longer. |
| One clock is ahead after a restore | The others are behind, and the lost history showed the run's end. |
| A slow clock admitted the run, and the restored backup has fewer than three stamps | That clock was right, and the lost history showed the run's end. |

## Tests

`test_the_correction_of_one_slow_clock_during_an_outage_closes_no_run_early` in `tests/simulation/test_hub_deadlines.py`, and the case "pause and power loss"
of `test_a_run_closes_at_its_deadline`. `test_clocks_that_jump_ahead_during_an_outage_close_no_run_early` is the expected failure.
