# A restored hub computed a run whose admission its backup held uncommitted, and passed `max_runs`

An independent model tester of operations found it.

## Cause

Lost runs raised the request's count, and the backup's open runs were not compared with it again.

## Fix

No run is offered during a recovery. At its end, the newest unclaimed runs above `max_runs` are dropped.

## Tests

`test_an_uncommitted_admission_in_the_backup_does_not_pass_max_runs` in `tests/hub/test_recovery.py`.
