# After a recovery, the next import published a withheld column

Found by an independent model tester of the operator's tools.

**Symptom.** The documented import without `--schema` used the schema of a revoked operator's undone import. After a restore without the
noise secret, it used the backup's schema or the default one. Runs then released a column that the hospital had withheld.

**Cause.** A dataset whose rows were outdated kept the schema of those rows.

**Fix.** Such a dataset has the schema of its last receipted import. The undo of an import returns to the earlier schema if that has no further
column. Otherwise either schema could be the wrong one, so the next import needs `--schema`.

**Tests.** `test_the_schema_after_an_undone_import_has_no_withheld_column` and `test_a_recovery_without_the_noise_secret_keeps_the_receipted_schema`.
