# A healthy hub voter with little free space never fetched a missing blob

**Found by** an independent model tester of the consensus fixes.

**Symptom.** With 26 MiB free of a reserve of 30, a voter lacked 2 KB for good. `group wait`, its backup and `group add` failed, and no status named the disk.

**Cause.** A fetch had to leave the whole reserve, while new blobs were stored and the disk counted as healthy down to half of it.

**Fix.** A fetch may go down to that half. The health problem names the disk when one does not fit. A new voter must still leave the whole reserve.

**Test.** `test_a_fetch_leaves_half_of_the_reserve_of_the_log` in `tests/hub/test_voter_additions.py`.
