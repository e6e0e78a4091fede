# A removed hub machine was elected after a restore, and brought back its old members

An independent model tester of the operator's tools replaced two machines of the hub, left one of them running, and restored the hub on new disks.
The removed machine had the longest log and won. Its members included two revoked ones, so the hub stopped for good.

## Cause

A replica refused a machine that its `NAME.membership` omits only until a vouch, and most restores need one. It also yielded to that machine's longer log.

## Fix

Such a machine gets no vote, and counts as neither a preferred nor an unknown candidate, whatever has been vouched for.

## Cost

A restore from the backup of a removed machine needs the members' files to be deleted first.

## Test

`test_removed_machine_that_still_runs_takes_no_part_in_a_restore` in `tests/consensus/test_restored_members.py`.
