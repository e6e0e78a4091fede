# A recovery dropped half of a policy change, or left a budget below what was spent

An independent model tester of histories found the first. The documents excused the second.

**Symptom.** `set_policy(accountant="zcdp", researcher_cap=3)` between a restore and its recovery succeeded, and the accountant
stayed `basic`. A budget that was lowered then stood although the recovered debits exceeded it.

**Cause.** The recovery repeated such a change field by field, without its checks.

**Fix.** It first reinstates the recovered policy, and then makes the change again with every check. The change applies whole,
here as a move to zCDP, or its caller gets the refusal that she would have got without the restore. A caller who has timed out
must repeat the change to learn that. The simulator no longer excuses `spent` above the budget.

**Test.** `test_a_change_that_the_recovered_debits_contradict_is_refused` in `tests/owner/test_repeated_restores.py`, and
`test_changes_since_a_restore_apply_on_top_of_the_recovered_policy` in `tests/owner/test_release_rule.py`, which had expected the bug.
