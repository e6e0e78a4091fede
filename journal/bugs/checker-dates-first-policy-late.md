# The history checker reported valid budget reads after a restore

`test_restores_of_one_group_at_a_time_lose_no_record` failed once on a loaded machine, with three violations of `budget_reads_are_linearizable`.

## Cause

The checker exempted the setup's policy, which no client records, only as a ledger's first entry. Once data owners preceded it, it was dated by the first later change to the same limit, and so was every entry after it.

## Fix

The exemption skips the data owners. The recorded history then has none of the three violations.

## Test

`test_the_first_policy_precedes_a_later_change_to_the_same_limit` in `tests/faults/test_checker.py`.
