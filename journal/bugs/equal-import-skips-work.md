# An import's duration, and the first run after it, showed whether a row had changed

An independent model tester of side channels found both, with every replica up.

**How it showed.** A researcher polled a dataset's `publication_id`, which is free. With equal rows it changed sooner after the import's start (AUC 0.92 for a million rows), and
a run that she then submitted at once was faster (AUC 0.89 to 0.98).

**Cause.** A snapshot's id is a hash of its rows, so work that was keyed by it was already done for equal rows.

- The client skipped the upload to a replica that had the id, and so the replica's verification.
- The leader's list of each worker's snapshots already had the id, so it planned at once. For a new id it waited for its next status call, unless it had handled the publication itself.
- Only a new id woke the planner and the preloader before the publication, and the planner then paused for 0.1 s.

**Fix.** The client always uploads. A replica writes, hashes and syncs a second copy like a first one, and deletes it later like an unfinished upload. At every publication the leader updates
its own workers and asks its peers for their status. An unpublished snapshot starts no background work.

With these changes the first run gave an AUC of 0.52 (20 and 20 imports of 50,000 rows). Without the update at the publication it still gave 0.89.
The time of the publication gave 0.45 (14 and 14 imports of a million rows, on a loaded machine whose noise could hide a small difference).

**Cost.** An import of equal rows takes the time, the disk space and the contact with the hub that any other takes. So does the repetition of an interrupted import.

**Not measured.** For the one round trip of that status call, the leader can use its peers' workers only if the rows are equal. That and [a replica that missed the import](missed-import-shows-changed-rows.md) ended once each import got a new id.

**Tests.** The last two tests of `tests/owner/test_queued_runs.py`, and the last of `tests/owner/test_snapshot_store.py` and of `tests/owner/test_snapshot_space.py`.
