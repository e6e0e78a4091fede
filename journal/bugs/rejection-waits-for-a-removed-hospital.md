# A rejection left its request pending for good

An independent model tester of the hub's fixes found it on real processes, without any restore. One hospital had been removed and stopped. A withdrawal timed out
while the other was down, and that one then rejected the request. It stayed pending, and the data owner was told that she had approved before.

## Cause

The veto of a withdrawal outranks a rejection, and the removed hospital had been asked for one. The hub could not know that it had recorded none.

## Fix

A hospital that was removed before the withdrawal is not asked while a member is undecided or has voted against the request. The hub records that exemption,
so the member's rejection ends the request. For a hospital that was asked, the revocation of its certificates ends the wait.

Letting the hospital that has rejected record the veto too was not built. A delayed cancellation could then turn a shown `rejected` into `withdrawn` after a restore.

## Cost

While every undecided member is down, a removed hospital that is up no longer completes a withdrawal.

## Test

`test_a_rejection_does_not_wait_for_a_hospital_removed_before_the_withdrawal` in `tests/hub/test_departures.py`.
