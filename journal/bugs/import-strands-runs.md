# An import stranded the runs that were still queued when the old snapshot was deleted

Found by an independent model tester of storage.

**How it showed.** 20 minutes after an import, 14 to 27 of 115 queued runs stayed open beside idle workers.

**Cause.** A run kept the snapshot id with which it was queued, and the scheduler waited without limit for a worker that had it.

**Fix.** Work on a snapshot that is replaced, and that the leader no longer has, fails as unavailable. Its run then starts again
on the current snapshot. Restarting at the import itself would discard padded time, and could fail a run that was about to end.

**Cost.** Such a run goes to the end of the queue.

**Test.** `test_run_that_waits_for_a_deleted_snapshot_is_returned_to_its_caller` in `tests/owner/test_queued_runs.py`.
