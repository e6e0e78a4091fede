# A revoked member could read requests from a restored hub

A model's reading of the recovery found it.

## Cause

The backup lacks the revocation, and the hub served requests before any hospital had returned it.

## Fix

During a recovery, users read no request until one hospital has synced. A hospital publishes its revocation list first.
Requests are listed only once the recovery has ended, since any list could omit one that an absent hospital will return. Cost: one absent hospital stops the lists, as it does runs.
A model reviewer showed that the console then had no page from which to revoke. So the data owners of a synced hospital still get their list. It has every request that their hospital has decided,
and can omit one that only an absent hospital has.

## What remains

That hospital may have been absent since the revocation. The member can then read a request of hers by its id, unless the admin publishes the list as the restore procedure says.
The reachable disks are the same whether she was revoked or not. If she was not, the read is promised to show the outcome, and an absent hospital's decision as `unknown`.
Refusing every read would close the gap. It was not done, because it would also keep data owners from confirming a revocation for as long as one hospital is absent.

## Tests

`test_a_revoked_member_reads_no_request_while_the_witnesses_are_absent` and the following test in `tests/hub/test_restore_limits.py`.
