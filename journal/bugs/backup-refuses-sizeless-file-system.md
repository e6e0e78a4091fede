# `node backup` refused a file system that reports no size

An independent model tester of restores found it on real processes. A backup to ramfs failed with "too little free space, since 0 MiB must remain".

## Cause

[The check of free space](backup-fills-data-disk.md) took the 0 blocks of `statvfs` for a full disk.

## Fix

A file system with a total size of 0 has no known limit, for backups, snapshots, blobs and the health check.

## Test

`test_a_backup_is_written_to_a_file_system_without_a_size` in `tests/deploy/test_backup_space.py`.
