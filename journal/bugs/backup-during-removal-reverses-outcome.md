# A hub backup from during a removal turned `rejected` into `integrated`

Independent model testers of histories and of operations found it, in both directions.

## Cause

A hospital that was removed in the backup counted as synced. The lost history had admitted it, and its ledger held the only record of the outcome.

## Fix

An admission takes effect only once another member has committed it. A restored hub treats a removed hospital as absent until all members are synced,
and by then knows whether it stayed removed. Waiting for the removed hospital itself was rejected: one that has left for good would hide its requests
after every later power loss.

A model tester broke the first version with a second removal, which hid the admission between the two. Any admission since the backup's removal now
makes the hub wait for the hospital.

Cost: an admission needs one other reachable hospital.

## Tests

`tests/hub/test_removals_across_restores.py`.
