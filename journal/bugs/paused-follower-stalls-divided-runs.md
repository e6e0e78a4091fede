# A paused follower made a divided hospital miss a deadline of 1 s

An independent model tester of the core found it.

**How it showed.** Where replicas divide the segments, 1 of 45 runs with a deadline of 1 s excluded the hospital while a follower was paused.

**Cause.** A late part stayed on the replica that holds its segments for a second plus the time of a load, whatever its deadline.

**Fix.** It stays there for at most half of its run's time.

**Cost.** A run with a short deadline can cause a load on another replica sooner. A load that takes longer than the other half still makes the run late.

**Test.** `test_a_short_deadline_moves_the_part_of_a_paused_replica_in_time` in `tests/owner/test_placement.py`.
