# A budget year opened up to 5 s late

Found by a model developer.

**How it showed.** Runs in a year's first seconds were judged against the old year's budget.

**Cause.** A year opens when most replicas' clocks have reached it. The leader asks a healthy peer every 5 s, and used the clock of that reply.

**Fix.** When a reply's age shows that the peer should have reached the new year, the leader asks it again, and runs wait for that. At first the
extrapolated time opened the year itself, and simulator seeds 820048 and 820283 then opened one on clocks that had been set back. A peer's clock that is set forward still counts only from its next reply.

**Test.** `tests/owner/test_peer_clocks.py`, and `test_clocks_that_are_set_back_just_before_midnight_open_no_year`.
