# `group remove` did not count the copies of a dataset that the leaving replica was still hashing

An independent model tester of the operator's tools found it by reading. It was reproduced with mocked peers, not on real processes.

## Cause

A replica's status lists only verified snapshots, and the removal checked only those of the leaving replica. After a reboot it could so remove the only holder of a dataset's rows. `group add` skipped a dataset that all its holders were hashing.

## Fix

Both commands ask such a replica to finish its verification, as an import does. They are refused while that takes over 5 s, and the client repeats them.

## Test

`test_a_change_of_members_counts_the_only_copy_while_it_is_hashed` in `tests/owner/test_member_removal.py`.
