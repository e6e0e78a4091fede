# A restore undid an import, and runs used the replaced rows and schema

Found by independent model testers of the operator's tools.

**Symptom.** After a restore, a charged result counted 5,000 patients instead of 1,000. A column that an import had withdrawn
was published again, and stayed so after the documented import.

**Cause.** Receipts omitted imports, because a snapshot's id is a hash of its rows, with which the hub could test a guess.

**Fix.** Receipts carry each import with its schema, and with the id encrypted under a key from the noise secret. The recovery
publishes that snapshot again, so open runs also keep their partials. If the backup lacks the secret, the dataset declines runs as
`restored` until it is imported.

**What remains.** An import does not wait for the hub. One that no receipt has is still undone by a restore: every disk is then as
it would be had the import never been made.

**Test.** `test_an_import_survives_a_restore_and_the_hub_cannot_read_its_snapshot_id` in `tests/owner/test_repeated_restores.py`.
