# One lost dataset kept the replaced rows of all others on disk

**Found by** an independent model tester of operations.

**Symptom.** After a restore, the operator imported one of two datasets, and then imported it again without a patient. After 11 minutes every replica still had the replaced rows, and no deletion was scheduled.

**Cause.** A replica deleted nothing until every dataset's current snapshot was stored safely. That included an abandoned publication, whose rows never return.

**Fix.** Replaced snapshots no longer wait for an abandoned publication. Unpublished ones still do.

**Cost.** If a dataset's rows are lost within 10 minutes of an import, the rows that it replaced are now deleted once the next upload has abandoned it.

**Test.** `test_a_replaced_snapshot_does_not_wait_for_an_abandoned_publication` in `tests/owner/test_snapshot_retention.py`.
