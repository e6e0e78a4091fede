# A hospital that was restored with the hub counted toward reopening it

An independent model tester of restores found it on real processes. Both hospitals had stored a revocation. The hub and one of them were restored from earlier backups while the other was down. The revoked researcher then got a charged result.

## Cause

Every hospital that returned its network records counted, even if they came from a backup or an empty disk.

## Fix

`ExchangeNetworkRecords` has `is_restored`. Such a hospital counts as absent until the hub has a quorum, also across later sessions and reboots. Leaving it out of the count would not do: of three members, one that missed the list would then be half.
Once every member has returned, no other copy exists and the hub opens.

## Cost

After a loss of the hub and most hospitals, one absent hospital keeps the hub closed until it returns or the authority runs `certificate revoke --generation`.

## Test

`test_a_restored_hospital_does_not_count_toward_the_quorum` in `tests/hub/test_departures.py`.
