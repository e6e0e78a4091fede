# After restarts of hub replicas, a run closed early or late

Independent model testers of histories and of storage found it. A run of 300 s closed after 5 s, one of 35 s after 45 s, and a hospital that was told too
late a deadline lost its escrow allowance.

## Cause

A restarted replica had two times for a run: the whole deadline again, which it told hospitals, and its wall clock's estimate, on which it acted as leader.

## Fix

A replica has one time per run, which is never early. After a restart, a change of leader or a late admission it asks the others through the log, and all adopt
the shortest. Wall clocks count only if no replica has a timer, and then the slowest does. A shared logical clock was rejected, since a proposer that lags would shorten deadlines.

Cost: about one commit per replica at each such event while runs are open. If every replica restarts and one clock is behind, runs close late.

## Tests

`tests/simulation/test_hub_deadlines.py`.
