# Replaced and unpublished rows stayed on disk

Found by two independent model testers, of disks and of reboots. The manual admitted the unpublished case.

**Symptom.** A replica whose clock had been 30 days fast at one import scheduled the deletion of those rows 30 days after the next import, not
10 minutes. A snapshot that was uploaded but never published stayed until somebody deleted its directory, and an abandoned upload until a restart.

**Cause.** A snapshot's age was the wall clock minus its directory's time, and could be negative. Only snapshots that the ledger listed as replaced
were ever deleted.

**Fix.** Ages are on the monotonic clock. An upload that has been idle for 10 minutes is deleted. An unpublished snapshot stops counting as a
copy an hour after its upload, and is deleted 10 minutes later. That gap lets a publication that has counted the copy commit first. Every
deletion follows a read barrier, so a replica that has missed a publication keeps its rows. Unpublished snapshots stay while a recovery has
lost a publication, since one of them may hold its rows.

**Cost.** `publish_dataset` must follow `upload_snapshot` within an hour. A replica without a leader deletes nothing.

**What remains.** No software can delete rows on a machine that is down or was removed.

**Test.** `tests/owner/test_snapshot_retention.py`, which now runs on a simulated clock.
