# A learner that was gone kept a hub from recovering its lost blobs

**Found by** an independent model tester of the operator's tools.

**Symptom.** After a vouch, no voter had one blob, and a learner's machine was gone. Every voter stayed unhealthy, results were unavailable, and `group remove` of the learner failed.

**Cause.** A blob counts as lost only once every member has answered, and every removal required a majority of copies of every blob. Each waited for the other.

**Fix.** The removal of a learner checks only the blobs that were written to it, which only release 0.2 did. Once it is removed, the blob counts as lost, and the hospitals send its partials again.

**Rejected.** Ignoring an unreachable learner would need no removal. But a restored log can name as a learner a machine that has since been a voter, and that may have the only copy.

**Test.** `test_a_lost_blob_blocks_the_removal_of_a_learner_only_if_it_was_written_to_it` in `tests/hub/test_voter_additions.py`.
