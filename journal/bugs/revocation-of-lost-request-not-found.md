# After a hub restore, a revocation failed with `NotFoundError` and had taken effect

Found by an independent model tester of the operator's tools.

**Cause.** After the hospital's commit, the client read the request from the hub, which had lost it, and raised that error.

**Fix.** No error of that read is reported as a refusal. The outcome says what the hospital recorded, and that the hub has not confirmed it.

**Test.** `test_a_revocation_of_a_request_that_the_hub_lost_is_not_refused` in `tests/owner/test_delayed_decisions.py`.
