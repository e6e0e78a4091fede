# A removed hospital's import failed after 30 s

Found by the full test suite, after imports had begun to [wait for their receipt](restore-undoes-import.md).

**Cause.** The hub gave a removed hospital no session, so no receipt was ever taken. Its policies and listings failed in the same way.

**Fix.** A removed hospital with an unreceipted change gets a session without runs, as it does for a sync. The hub ends it with the report.

**Test.** `test_import_keeps_the_schema_of_a_dataset_that_the_hub_does_not_list` in `tests/cli/test_import_schema.py`.
