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

## The first fix was incomplete

A second model tester repeated the approval, as the error advises. The repetition had no unanswered copy of its own, so it was refused, and the
delayed copy of the first call still applied. That needs no restore either, if no copy of the first call has reached the log.

An approval now has the nonce that was rejected above. It cannot apply after a reboot or restore of most replicas, a change of its author's listing
or an import of its dataset, which are all the events that turn a refusal into an acceptance. A client that is still waiting draws another nonce.
Remembering unanswered decisions in the client would not have covered a second command line. Rejections and revocations keep their random id: they
only restrict, and must work on an unconfirmed ledger. An approval costs one more round trip.

The tests are `test_a_delayed_approval_does_not_apply_after_the_refusal_of_its_repetition` and `test_a_delayed_approval_does_not_apply_after_a_restore`.
