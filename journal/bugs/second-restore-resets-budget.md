# A second restore reset a dataset's budget to the default

Found by independent model testers of histories and of the operator's tools.

**Symptom.** A dataset that the backup lacked was imported again before the recovery. After a second restore its budget was 10
instead of 2, and it released past 2.

**Cause.** The import wrote a default policy. The recovery overrode it in the state, but sent it to the hub as the last policy.

**Fix.** A recovery keeps such a policy out of the receipts. It also ignores a dataset's first policy that follows another,
because the receipts of 0.1 and 0.2 can hold one.

**Test.** `test_an_import_before_a_recovery_resets_no_policy_in_the_next` in `tests/owner/test_repeated_restores.py`.
