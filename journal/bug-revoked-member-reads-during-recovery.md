# A revoked member could read requests from a restored hub

A model's reading of the recovery found it.

## Cause

The backup lacks the revocation, and the hub served requests before any hospital had returned it.

## Fix

During a recovery, users read no request until one hospital has synced. A hospital publishes its revocation list first.

## What remains

That hospital may have been absent since the revocation. Waiting for all of them would close the gap, and would also keep lists from omitting a request that an absent
hospital will return. It was not done, because reads during a recovery are promised to show such a hospital's decision as `unknown`, which a fault test requires.

## Tests

`test_a_revoked_member_reads_no_request_while_the_witnesses_are_absent` and the following test in `tests/hub/test_restore_limits.py`.
