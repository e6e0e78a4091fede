# A partial export was published without a check after empty disks

An independent model tester of storage erased every disk of a hospital, and then imported 100 of its 5,000 rows. The import needed no `--allow-shrink`, and runs used those rows.

**Cause.** Empty disks lose the secret that decrypts a publication and its row counts. `GetPublication` then answered as for a new dataset, which has nothing to shrink.

**Fix.** It reports a lost publication, and the import needs `--allow-shrink`, as with any other unknown row count.

**Cost.** A complete export needs that flag too, once for each dataset after such a recovery.

**Test.** `test_an_import_needs_allow_shrink_if_a_recovery_has_lost_the_row_counts` in `tests/cli/test_snapshot_commands.py`.
