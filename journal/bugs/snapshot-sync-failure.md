# An import that was repeated after a failed fsync was acknowledged without its rows on disk

Found by an independent model tester of the core.

**How it showed.** The storage was full during an import, which failed. The repeated import succeeded, and after a reboot the
snapshot was damaged on every replica.

**Cause.** The staged files stayed after the error. Linux reports a failed write once and keeps the pages, so the next call
verified and synced them without writing anything.

**Fix.** Files whose sync fails are deleted, and the call fails as unavailable.

**Cost.** The repeated import uploads them again.

**Test.** `test_files_whose_sync_failed_are_not_installed_by_a_repeated_call` in `tests/owner/test_snapshot_store.py`.
