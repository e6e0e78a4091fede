# Consensus storage: snapshots without copies

## Problem

The hub's applied state grows to several GB. Snapshots must not copy it or stall commits, a restart may take 5 s, and
a flipped bit must be detected. SQLite has no checksums for its database file.

## Options

Only the last was built; the others were rejected on paper.

| Option | Why not |
|---|---|
| Copy the database for each snapshot | Several GB per snapshot, for a few MB of change |
| `PRAGMA integrity_check` at start | It checks structure, and misses a flipped bit in a value. |
| SQLite's checksum VFS | A C extension that needs SQLite's headers at install time. It would verify on every read, which ours does not. |
| Pause applying during each checkpoint | Four fsyncs in the commit path, 2 s on the slowest disks that we test |
| **The database file is the snapshot, with a checksum updated from the WAL** | Chosen |

The Raft log already makes commands durable, so SQLite needs no commit per batch. One transaction stays open until the
next checkpoint. The file changes only in checkpoints, which run in a thread while the next transaction proceeds. Its
checksum is a weighted sum of page CRCs, so a checkpoint subtracts the old pages and adds the new ones. Damage to an old
page carries into the sum and is never laundered.

The checkpoint uses a second, short-lived connection that writes no rows. SQLite before 3.51.3 has a race between a
checkpoint and a WAL restart. It cannot occur here, because a checkpoint starts only when the WAL has uncopied frames.

## Numbers

On a shared VM, at a load average near 100:

| Measurement | Result |
|---|---|
| CRC-32 by 4 KiB page; by 64 MiB block; SHA-256 | 3.8; 5.4; 1.6 GB/s |
| SIGKILL to a linearizable read with 4 GB of state, in the page cache | 2.5, 3.5 and 4.1 s |
| The same with the files evicted, before the next change | 11 s, which misses the target |
| Cold scan of 1.6 GB, without and with `POSIX_FADV_SEQUENTIAL` | 0.9 to 1.2 and 1.3 to 2.6 GB/s |
| 120 random kills, erased disks and lost witnesses under load, with a checkpoint every 64 KiB | No intact disk distrusted; equal tables; 17 snapshot installs |

A cold start is bound by the disk. Verifying in the background would meet the target, but would serve unverified pages.

## What failed

The first version parsed the WAL up to its last commit frame and took every frame at face value. A randomized test with
a 10-page cache found that a rolled-back savepoint leaves a frame for a page beyond the end of the database, which SQLite
never copies. The checksum was then wrong, and the next start would have discarded a good disk. The frame count and the
page count now come from the WAL index, right after the commit.

A half-read cursor would pin the WAL and keep a checkpoint from ever completing. Python cannot list active statements, but
SQLite refuses to redefine a function while one exists, so that serves as the probe.

## A failed read looks like damage

A soak sometimes ended a replica with "database disk image is malformed" although no file was damaged. SQLite turns a read that
fails with EIO into that error. The main connection's VFS sees the real error, but the checkpoint's connection has none, since a
Python VFS would take the GIL for every page. Failing each disk call of a checkpoint and of a start in turn reproduced it in both.
The checkpoint now tries once more, and then reads the files itself to tell an unreadable one from a damaged one.
