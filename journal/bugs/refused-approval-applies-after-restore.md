# An approval that the hospital had refused applied after a restore

Found by an independent model tester of reboots.

**Symptom.** One copy of an approval was delayed on its way to a paused replica, and another was refused with `PermissionDeniedError`.
After a restore of the other two replicas the delayed copy applied, and the code ran.

**Cause.** The client took one copy's refusal as final, because the log stores it. But that row has no receipt, so a restore loses it.

**Fix.** The refusal of a decision is final only if every copy that was sent has been refused. Otherwise the outcome is unknown, and the
client raises `UnavailableError`.

**Rejected.** A nonce with the ledger's position, as changes have. It needs a confirmed ledger, and a revocation must work without one. It
would also have left refused revocations open to the same fault.

**Cost.** While one replica is silent, an unlisted data owner can get `UnavailableError` in place of the refusal.

**Test.** `test_the_refusal_of_one_copy_of_a_decision_says_nothing_about_a_delayed_copy`, and
`test_a_decision_is_refused_only_if_no_copy_of_it_is_unanswered`, which replaces a test that required the refusal after a lost reply.
