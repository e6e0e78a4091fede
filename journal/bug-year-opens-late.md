# A budget year opened up to 5 s late

Found by a model developer.

**How it showed.** Runs in a year's first seconds were judged against the old year's budget.

**Cause.** A year opens when most replicas' clocks have reached it. The leader asks a healthy peer every 5 s, and used the clock of that reply.

**Fix.** It adds the reply's age, from its monotonic clock. A peer's clock that is set forward still counts only from its next reply.

**Test.** `tests/owner/test_peer_clocks.py`.
