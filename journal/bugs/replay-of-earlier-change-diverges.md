# A replayed change of 0.2 made replicas diverge, or stopped the hospital

Found by an independent model tester of the operator's tools.

**Symptom.** After an upgrade, three replicas showed budgets of 10, 10 and 50. With a member revoked by name, each leader exited with `ValueError`.

**Cause.** Each change stored its caller's certificate, for the undo of revoked changes. A command of 0.2 has no serial number, and got
that row only on the replicas that replayed it under 0.3.

**Fix.** Such a command stores no caller. To look for the same mistake, 250 random logs of 0.2's fuzzer were applied by 0.2 and by 0.3, and then
upgraded. This table was the only difference in content.

**Test.** `test_a_replayed_change_of_release_0_2_is_not_judged_by_a_later_revocation` in `tests/owner/test_revoked_changes.py`.
