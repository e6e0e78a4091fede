# A revocation made an integrated request rejected after a restore of the hub

An independent model tester of restores found it on real processes. One hospital approved and went down. The other approved, answered a run and departed. After a restore of the hub,
the first hospital's revocation rejected the request, which had a result.

## Cause

The [reopening of approvals](removed-hospitals-block-withdrawal.md) took the departed hospital for undecided, although a departure does not hold approvals. A withdrawal checked for such lost votes first, and a revocation did not.

## Fix

Both make that check. The request stays unreadable until a closure or an integration returns.

## Test

`test_a_revocation_rejects_no_request_that_a_departed_hospital_has_integrated` in `tests/hub/test_withdrawals.py`.
