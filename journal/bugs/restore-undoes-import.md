# A restore undid an import, and runs used the replaced rows and schema

Found by independent model testers of the operator's tools.

**Symptom.** After a restore, a charged result counted 5,000 patients instead of 1,000. A column that an import had withdrawn
was published again, and stayed so after the documented import.

**Cause.** Receipts omitted imports, because a snapshot's id is a hash of its rows, with which the hub could test a guess.

**Fix.** Receipts carry each import with its schema, and with the id encrypted under a key from the noise secret. The recovery
publishes that snapshot again, so open runs also keep their partials. If the backup lacks the secret, the dataset declines runs as
`restored` until it is imported. The first session after the upgrade publishes the imports of 0.1 and 0.2 again, for their receipts.

An import is acknowledged only once the hub has that receipt, like every other change. Nothing weaker works: a machine that is restored from
an image with the replaced rows cannot be told from one that lost power before the import.

**Cost.** While the hub is unreachable or the hospital is removed, an import takes effect and its command fails.

**Tests.** `test_an_import_survives_a_restore_and_the_hub_cannot_read_its_snapshot_id` in `tests/owner/test_repeated_restores.py`, and
`test_an_import_is_acknowledged_only_if_it_survives_a_restore` in `tests/simulation/test_hospital_scenarios.py`.
