# A replica that missed an import showed whether a row had changed

Recorded as a known issue, after [a status showed the same bit](status-shows-hash-of-rows.md).

**How it showed.** A replica was down during an import. If no row had changed, it took jobs as soon as it was back. Otherwise it first fetched the snapshot, so its hospital had fewer workers for longer.
Likewise, after every replica had lost the rows, an import without `--allow-shrink` was published exactly if its rows were unchanged.

**Cause.** A snapshot's id was a function of its rows, so the replica already had the snapshot of an unchanged export.

**Fix.** An import for a hospital puts a random salt into the manifest, and so has a new id. That covers `dataset import`, `cluster up --from-files`, and `import_files` with a `threshold_secret`.
An id now repeats only if the operator publishes one snapshot again, or imports without the secret.

| Not adopted | Why |
|---|---|
| A replica fetches a second copy unless it has received the upload | It needs a durable record for each publication, and a state in which it serves peers but not its workers. After `dataset confirm`, no replica has had an upload, so all would stop. |
| A salt that follows from the current publication | A repeated import would keep its id and its disk space, but a replica that misses the repetition would show whether the rows had changed since the first attempt. |

**Cost.** An operator can no longer compare ids to see that an export is unchanged. An attempt that uploads but does not publish [can keep its own copy](interrupted-import-keeps-its-space.md) for 70 minutes.

**A regression of this fix.** An independent model tester of operations found that the guide's restore then failed after a loss of every disk. Only an equal id had shown that its files were no partial export, and `--allow-shrink` in the guide would
have removed that protection. A publication now has each table's row count, encrypted and at a fixed width, so an import is checked against the lost rows, whether or not they have changed. A publication of an earlier release has no counts, and [empty disks lose them](partial-import-after-empty-disks.md).

**Tests.** Both tests of `tests/privacy/test_missed_import.py`, which fail without the fix, `test_an_import_is_checked_for_lost_rows_if_no_replica_has_the_current_ones` in `tests/cli/test_snapshot_commands.py`, and the last two of `tests/privacy/test_hub_view.py`.
