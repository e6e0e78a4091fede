# The first checks after a restart of the hub missed each other

**Found by** an independent model tester of the core.

**Symptom.** Three researchers started fits at different replicas while the killed hub started, and one hospital could pay for one fit. In 5 of 66 restarts two fits ran, and both lost that hospital after it and the others had paid.

**Cause.** Reservations were in memory. A replica skipped every reservation until it had opened its store, since it could be a replay, and so also skipped a live one of another replica.

**Fix.** [Reservations are part of the hub's state](hub-restart-reorders-reservations.md), so a replica applies each one, replayed or not. The tester's script then showed no declined fit in 100 restarts.

**Test.** `test_first_checks_after_a_restart_count_a_reservation_of_the_replayed_log` in `tests/hub/test_reservation_gaps.py`.
