# A hub that had just grown to 4 voters lost results with 2 disks

An independent model tester of the core found it: 59 of 200 results that had been read.

## Cause

A blob is on 2 of 3 voters, and a group of 4 may lose 2 disks. `group add` succeeded once the log had enough copies, while two voters still fetched the blobs.

## Fix

The call succeeds only once a majority of the larger group has verified every blob, by the check that a removal makes. Until then it fails with
`UnavailableError`, which says that the voter is added, and can be repeated.

Checking before the addition would need 3 of 3 copies, so a dead member could not be replaced.

## Tests

`tests/hub/test_voter_additions.py`.
