# A slow clock at the hub kept an expired request running

Found by an independent model tester of the budget.

**Symptom.** All of a hospital's clocks were two days past a request's last day, and it released a value.

**Cause.** The committed day follows the slower of the hub and the hospital. That is safe for pacing, and the expiry read the same day.

**Fix.** Each hold and resumption carries the latest day that the leader cannot rule out: that of the hub's clock or of most of the
hospital's, whichever is later. So slow clocks at the hospital do not suspend an expiry either. Nor does a leader that cannot read
its peers' clocks, which a model tester of the core showed with every clock right.

**Rejected.** A second committed day. Runs wait at most 5 s for such a commit, so a long sync after a restore would have passed it by.

**Cost.** While the hub's clock, or most of a hospital's, are fast, a request is declined early. Nothing is charged, and it runs again
once they are corrected.

**Test.** `test_no_slow_side_delays_an_expiry`, and `test_a_new_day_reaches_the_hubs_balance_and_expires_a_request`, which had
required the wrong behaviour.

A second model tester found that an envelope which waited across midnight still left by the committed day. `build_claim` now gets the leader's day too,
as `test_a_waiting_envelope_expires_by_the_day_of_the_leader` shows.
