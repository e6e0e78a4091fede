# An approval's preview ignored open fits, the paced share, the library cap and expiry

**Found by** an independent model tester of the data owner's console.

**Symptom.** A page said "It can cost nothing more", and the fit then took 0.5. An unpaced request was compared with a
budget that it could not use. A request that is open to all cost "0 of the 0 left" without a confirmation, and still
everything under a library cap of 0. An expired request cost its full epsilon.

**Cause.** The preview had its own rule: the runs that `max_runs` leaves, times the price, against the whole remainder.

**Fix.** It prices with `RunPricing`, and compares each request with the part of the budget that it can use. It adds the
rounds that started fits lack, by the hospital's own debits. An expired request, or an open one under a library cap of
0, costs nothing. An open request says that it can take later budgets.

The hub lists an approval whose runs are used up while a run is open or a fit lacks a round. For that it stores each
model's number of rounds, in a table that the conversion to format 5 fills.

**Cost.** A preview reads the debits of each approved model among the newest 100 approvals.

**Test.** `tests/owner/test_affordability.py` and `tests/console/test_stated_costs.py`.
