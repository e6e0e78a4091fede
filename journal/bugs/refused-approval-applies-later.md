# An approval that was refused applied when a paused follower resumed

Found by an independent model tester of histories.

**Symptom.** A removed data owner approved while a follower was paused, and got `PermissionDeniedError` from another replica.
She was listed again, the follower resumed and committed its copy, and the code ran.

**Cause.** Changes had a nonce whose outcome the log kept. Decisions had none, so each copy of a call was judged anew.
The same held for a dataset that was imported in between, and for a certificate whose revocation the paused replica had not applied.

**Fix.** `Decide` has a random `attempt_id`, and the log keeps its first outcome, a refusal too. Decisions and changes carry the
caller's serial number, which the state machine compares with its revocation list. It costs one row for each decision.

**Test.** `tests/owner/test_delayed_decisions.py`.
