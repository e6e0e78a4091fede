# A rolling restart of the hub let a later margin pass a fit

**Found by** an independent model tester of the fixes to charges.

**Symptom.** A margin waited behind a fit. The hub's replicas restarted one at a time, and the margin was admitted. The hospital paid half of the fit, and declined the rest.

**Cause.** Replicas keep [reservations](steps-pass-a-limit.md) in memory. A restarted one knew none, and then ranked them by the order of their renewals.

**Fix.** A rank is the log index of the first command, and each renewal carries it. A replica that has just started delays its reply
while a fit has an open round and no reservation, for at most 7.5 s.

**Cost.** Checked runs at such a replica can wait that long once.

**What remains.** A fit that is between two rounds at that moment, or a margin that waits, is not counted until its next call.

**Test.** `test_reservations_keep_their_order_across_a_restart` in `tests/hub/test_reservations.py`.
`tests/hub/test_reservation_gaps.py` shows the fit between two rounds as an expected failure, after a restart and after an outage that exceeds the lease.
