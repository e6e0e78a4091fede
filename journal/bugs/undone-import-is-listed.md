# The hub listed the schema of an import that had been undone

Found by an independent model tester's reading of [the undo of a revoked certificate's changes](restored-hospital-accepts-revoked-certificate.md).

**Cause.** The undo marks the dataset as outdated and keeps its entry, whose schema each session reported.

**Fix.** An outdated dataset is not reported, so the hub keeps what it had until the next import.

**Test.** `test_the_hub_is_not_told_the_schema_of_a_revoked_import` in `tests/owner/test_revoked_changes.py`.
