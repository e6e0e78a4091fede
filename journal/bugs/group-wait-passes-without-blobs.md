# `group wait` could pass while a resumed hub replica lacked blobs

**Found by** an independent model tester of the core, by reading.

**Cause.** The replica's count of missing blobs came from the end of its last maintenance pass. After a pause it stayed 0 until the next pass had
fetched everything, so the operator could stop a machine that held one of two copies.

**Fix.** A pass reports what it lacks before it fetches. A pass notices a gap up to 2 s late, so `group wait` also has each hub replica compare its
store with the current state. Cost: one listing per replica and attempt.

**Test.** `test_a_store_is_unhealthy_until_it_has_fetched_the_chunks_that_it_missed` in `tests/hub/test_voter_additions.py`.
