# An audit export overwrote an earlier one that had the only copy of released values

Found and first fixed by a model developer, in work that was not released.

**Symptom.** After a hospital's restore, a recovered debit has no values. Repeating `audit export` replaced the file that still had them.

**Cause.** The export replaced whatever was at its path, and the default path is always the same.

**Fix.** A different file at that path is renamed to the next unused number.

**Test.** `test_an_export_keeps_each_different_file_at_its_path`, and `test_ledger_verifies_after_a_restore_of_every_disk`.
