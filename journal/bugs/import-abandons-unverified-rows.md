# An import gave up another dataset whose rows two replicas were still verifying

An independent model tester of the operator's tools found it. After a power loss, one replica had an empty disk, and the other two took 20 s to hash a dataset.
An import of a second dataset then abandoned the first, whose runs stalled until it was imported again.

## Cause

A peer's status lists only verified snapshots, and [the check before an upload](exclusion-shows-unchanged-import.md) took a missing one for lost.

## Fix

Before it abandons a publication, a replica asks each answering peer to verify its files, and waits for the result.

## Cost

An import is refused as unavailable if that verification takes longer than 25 s, and must be repeated.

## Test

`test_no_publication_is_abandoned_while_a_peer_verifies_its_rows` in `tests/owner/test_lost_rows.py`.
