# A rolling restart of the hub let a later margin pass a fit

**Found by** an independent model tester of the fixes to charges.

**Symptom.** A margin waited behind a fit. The hub's replicas restarted one at a time, and the margin was admitted. The hospital paid half of the fit, and declined the rest.

**Cause.** Replicas kept [reservations](steps-pass-a-limit.md) in memory. A restarted one knew none, and then ranked them by the order of their renewals.

**First fix.** Each renewal carried its rank, and a replica that had just started delayed its replies for up to 7.5 s while a fit had an open round.
That missed a fit between two rounds. It needed further rules for [outages](outage-expires-reservations.md) and [replays](replayed-round-loses-rank.md), and an independent
model tester of the core then showed that a reboot still lost the rank of an interrupted run: the waiting margin was admitted, and declined after another hospital had paid.

**Fix.** Reservations are a table of the hub's state, from the first command until their run closes. An interrupted run keeps its row.
A lease counts only the seconds in which a read barrier succeeds, and the leader commits its expiry. All the earlier rules are deleted.

**Cost.** State format 5 has one more table. After a restart, a crashed client's reservation lasts another 15 s. While a reservation exists, each replica passes one read barrier a second.

**Test.** `tests/hub/test_reservation_gaps.py`, and `test_reservations_keep_their_order_across_a_restart` in `tests/hub/test_reservations.py`.
