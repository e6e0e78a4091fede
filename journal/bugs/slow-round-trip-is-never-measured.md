# A hospital whose round trip passed 4 s never measured it, and got no run

An independent model tester of stress found it.

**How it showed.** At a round trip of 4.2 s, a count missed a deadline of 90 s.

**Cause.** A pull timed out after 4 s plus twice the measured round trip, and only an answered pull was measured.

**Fix.** A pull that times out while the hub answers pings doubles the next timeout, up to 32 s. A quick answer lowers it again. The count then took 11.6 s.

**Cost.** None on a healthy link. Hedges to other replicas keep their times.

**Test.** `test_a_round_trip_above_the_first_timeout_is_measured` in `tests/owner/test_link_estimates.py`.
