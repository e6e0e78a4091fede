# One follower with a stalled disk blocked an import for 30 minutes

Found by an independent model tester of the operator's tools.

**Symptom.** While one replica's syncs did not return, `dataset import` waited 1,802 s, although the other two had the rows within a second.

**Cause.** The upload waited for every replica that still answered status calls.

**Fix.** Once a majority has installed the snapshot, the others get as long again, and at least 10 s. They then fetch it from their peers.

**Cost.** A slow replica can lack the rows for a while after the import, and reports that.

**Test.** `test_an_upload_does_not_wait_for_a_replica_with_a_stalled_disk` in `tests/owner/test_snapshot_space.py`.
