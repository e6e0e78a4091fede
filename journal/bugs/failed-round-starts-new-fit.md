# The repetition of a fit paid again after a round that every hospital had missed

**Found by** an independent model tester of the clients.

**Symptom.** `model fit` was killed while its only hospital was paused in round 7 of 12. The advised repetition started a second fit, and spent 2.5 where one fit costs 2.

**Cause.** The choice of the fit to continue took a failed round as final, although its retry had not been submitted. `Fit.is_finished` did too, so the console marked such a fit as received.

**Fix.** Both ask whether a hospital has missed the round and has not been asked again.

**Test.** `test_repetition_retries_a_round_that_every_hospital_missed` in `tests/cli/test_interrupted_spending.py`.
