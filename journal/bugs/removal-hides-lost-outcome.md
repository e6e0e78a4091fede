# After a hub restore, a withdrawn request read as pending, or became rejected

Independent model testers of recovery and of regressions found it. The hospital with the veto was absent at a restore and was removed, as the hub's error advises.
The request then read as `pending`, took another hospital's rejection, and stayed `rejected`. With every hospital up, it also read as `pending` for 0.3 s.

## Cause

Every wait for a lost vote skipped removed hospitals, although a removal says nothing about what a ledger holds, and a removed hospital still records vetoes.

## Fix

After a known loss, and in the first 5 s of any generation, an unsynced removed hospital delays a pending request if its vote is unknown or would end the request.
Reads, withdrawals and runs are refused, and no rejection becomes the outcome. A removed hospital whose approval the hub has delays no rejection, since it cannot have vetoed.

## Cost

Such a request stays unreadable if its hospital never returns. It could not have run, and lists show it as pending.

## Tests

`test_a_removal_does_not_end_the_wait_for_a_lost_vote` and the two tests after it, in `tests/hub/test_votes.py`.
