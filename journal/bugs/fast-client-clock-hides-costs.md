# A client's fast clock made an approval seem free, and switched off the check before a fit

**Found by** an independent model tester of the clients.

**Symptom.** With its clock past `expires_on`, a client said that a request which could cost 8 could cost 0. A fit was not refused, and a hospital paid 2 and was left out.
That fit also said that its rounds took "2 to 4 of each contributor's budget", although its only contributor had paid 4.

**Cause.** Prices and limits took the expiry from the client's clock, and that limit hid all others. The notice covered every hospital that had paid.

**Fix.** A request counts as expired only if a node's clock agrees: the hospital's for a data owner, and otherwise the hub's. Without an answer it is priced as if it ran.
A fit's notice names each hospital that paid and was left out.

**Test.** `test_fast_clock_of_a_client_changes_no_preview_and_no_check` and `test_fit_states_the_charge_of_a_hospital_that_it_left_out` in `tests/promises/test_wasted_charges.py`.
