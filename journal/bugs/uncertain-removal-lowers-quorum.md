# An unacknowledged removal lowered the quorum of a restored hub

An independent model tester of restores found it on real processes. One of three hospitals stored a removal and went down. After a restore, the other two acknowledged a revocation. After a second restore, the first alone reopened the hub, and the revoked researcher's run completed.

## Cause

`find_quorum_error` left out every removed hospital unless its removal was provisional, although a lost history may have counted it as a holder.

## Fix

A hospital stays in the count until its removal is durable.

## Cost

If most hospitals were removed while they were absent, and the hub is restored before those removals are durable, it needs `certificate revoke --generation`. Its refusal says so.

## Test

`test_a_removal_that_is_not_durable_does_not_lower_the_quorum` in `tests/hub/test_departures.py`.
