# A change that was in force was refused if its hospital was restored during the call

Found by an independent model tester, once in a random history and then by script.

**Symptom.** `set_policy` raised `ConflictError` or `PermissionDeniedError`, and the change was in force after the recovery. Its first copy had its receipt, the reply was lost, and
the whole hospital was restored before the client's repetition. So was an approval, whose request was then integrated and ran.

**Causes.** The hospital refused from its backup's state. The client took a refusal of one copy for the outcome of all, since the log stores that outcome.
But a recovery brings back only a call's effect.

**Fix.** A hospital delays a refusal until its ledger is confirmed, and raises `UnavailableError` if that takes 3 s or needs a recovery. That also covers reads.
It still applies what its ledger allows, so a revocation or a lower budget needs no hub. The client reports the refusal of a recovered ledger, of a stale nonce or of a certificate
only if every copy was refused, also across the new nonces of one change.

**Wrong guess.** The first fix asked that of every refusal. One paused follower then turned a removed data owner's `PermissionDeniedError` into `UnavailableError`.

**Not chosen.** Waiting for the confirmation alone. After it, the repetition is still refused if its author has been removed meanwhile.

**Cost.** A true refusal reads as `UnavailableError` if a rebooted hospital cannot reach the hub, or if it is of those three kinds and another copy got no answer.

**Tests.** `tests/simulation/test_repeated_calls.py`, and `test_a_change_that_is_in_force_is_not_refused_when_it_is_repeated_after_a_restore` in `tests/simulation/test_hospital_scenarios.py`.
