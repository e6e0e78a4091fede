# A fit whose lease had expired went on without a check

**Found by** a model's reading of the code.

**Symptom.** A client pauses between two rounds for over 15 s, and other runs take the budget. A hospital then paid for further rounds of a fit that it could not finish.

**Cause.** A renewal carried its rank, and the hub gave that back after an expiry, ahead of checks that had not counted it. The fit checked only its first round.

**Fix.** A reservation that has expired, or that a restore has lost, gets a new rank. A fit renews its reservation before each round. If the rank has changed, it checks its unpaid rounds as a continued fit does.

**Cost.** Each later round of a fit takes one more call to the hub. What the hospital paid before the pause is still in vain if others have taken the rest.

**Test.** `test_expired_reservation_follows_the_checks_that_have_passed_it` in `tests/hub/test_reservation_gaps.py`, and `test_fit_checks_its_rounds_again_once_its_lease_has_ended` in `tests/promises/test_wasted_charges.py`.
