# A change that is in force is refused if its hospital is restored during the call (open)

Found by an independent model tester of the final code, once in a random history and then by script.

**Symptom.** `set_policy` raised `ConflictError` or `PermissionDeniedError`, and the change was in force after the recovery. Its first copy had its receipt, the reply was lost, and
the whole hospital was restored before the client's repetition. So was an approval, whose request was then integrated and ran. Listings and imports look the same, and were not run.

**Cause.** The restored ledger lacks the nonce, so it calls the change stale. The client takes that for proof that nothing applied, and starts again. The hospital then refuses from its backup's state.

**Not tried.** It was found after the last change to the source. While the ledger is unconfirmed, a refusal should be `UnavailableError`. The client must also not report a refusal
as definite once an earlier attempt had an unknown outcome, since a recovery does not bring back the outcome of a nonce.

**Test.** `test_a_change_that_is_in_force_is_not_refused_when_it_is_repeated_after_a_restore` in `tests/simulation/test_hospital_scenarios.py`, an expected failure.
