# One researcher's backlog made the hub refuse everybody else

An independent model stress tester queued 1,000 costly runs. The hub then refused another researcher's counts, which the hospital would have answered in 0.2 s.

## Cause

The check of an owner's speed counted all of its open runs, although it shares its workers among researchers. Both checks also priced a new run at the mean of the queue.

## Fix

Both checks, and the numbers of open runs from which they apply, now count only the runs that would precede the new one under fair shares.
Using that rank in the old formula was not enough: at the backlog's speed, a few concurrent counts already seemed too many.

## Cost

A researcher may have about 110 runs open beside another's backlog, however slow the hospital seems. They can then miss their deadline, uncharged, instead of being refused.

## Test

`test_the_costly_backlog_of_one_researcher_refuses_no_run_of_another` in `tests/hub/test_admission_control.py`.
