# `node backup` could take the last byte of a node's disk

An independent model tester of the operator's tools filled all three disks of a hub that way. No node exited in two runs, since the disks were full only briefly, but a failed write of the log ends a replica.

## Cause

A backup needed twice its size, for a staging copy and the archive, and checked no free space.

## Fix

Each of its files is written only if the reserve for the log and the state remains, as for snapshots and blobs. A staged file is deleted once it is in the archive.
The reserve also applies to a disk without a node, since a path does not reliably show which disks share their space.

## Test

`tests/deploy/test_backup_space.py`.
