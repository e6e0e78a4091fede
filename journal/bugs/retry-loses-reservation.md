# A later margin took the budget of a round's retry

**Found by** an independent model tester of the fixes to charges.

**Symptom.** A hospital with a budget of 1.05 missed round 2 of a fit at epsilon 1. A later margin, which had waited for the fit, went first.
The hospital paid 0.5, and declined round 4.

**Cause.** A fit reserved the first key of each round. A missed round stopped counting at its deadline, and its [retry](missed-round-wastes-fit.md) was ranked last.

**Fix.** When a later round closes, the hub reserves its retry for the hospitals that missed it, at the rank of the round and for one lease.

**What remains.** A hospital that answers `failed` does not count the round until the other hospitals have answered it.

**Test.** `test_retry_of_a_round_keeps_the_rank_of_its_fit` in `tests/hub/test_reservations.py`.
