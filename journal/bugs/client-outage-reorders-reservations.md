# An outage between the researchers and a healthy hub let a margin pass a fit

**Found by** an independent model tester of the fixes to charges.

**Symptom.** Two margins waited behind a fit, and the clients' packets were dropped for 18 s. In one of four attempts the margins passed, and the fit lost a hospital after all had paid.

**Cause.** All leases expired, and the first caller to return found nobody before it.

**Fix.** A waiting call that [gets a new rank](expired-reservation-regains-rank.md) sleeps for one lease, and then reserves again, behind all that have returned meanwhile.
A fit that is not waiting keeps the rank of its first renewal, also through its new check.

Half a lease was too short: in one of four attempts the fit returned later, probably through the backoff of TCP. With a whole one, all four fits were whole.

**Cost.** Such a call is delayed by 15 s, and waiting calls can change their order.

**What remains.** A new call can pass a fit whose client has been silent for 15 s, or whose reservation a restore has lost. The hub cannot tell that client from a dead one, and a longer lease would only let a dead one block others for longer.

**Test.** `test_waiting_margin_whose_lease_has_ended_still_follows_the_fit` in `tests/promises/test_wasted_charges.py`. `test_new_check_counts_a_fit_whose_client_is_cut_off_for_longer_than_its_lease` in `tests/hub/test_reservation_gaps.py` is the expected failure.
