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

## Replication and storage in release 0.6

### Replication

| Follower | Gets an entry | Applies it |
|---|---|---|
| Subscribed: a hub replica at which a pull, or a wait for a run or a request, is outstanding. The subscription ends within 0.5 s of the last one. | At once | When it commits |
| Needed for a majority | At once | At the next heartbeat |
| Any other | With the next heartbeat, or after 30 ms without a commit | At the next heartbeat |

A follower's own proposals and reads never wait for a heartbeat.

### Storage

Everything is in `data_directory/consensus/`; [formats](../docs/formats.md) describes the files.

- The log is a chain of checksummed records, one per fsync. Only the last can be torn by a crash.
- A state machine may keep changes in memory until its `flush` is called, just before a checkpoint.
- The SQLite file is the snapshot. A checkpoint writes only the changed pages, in the background. It starts after
  32 MiB of commands, 1 s of applying or 10 s of idleness, which bounds the replay after a restart. So that it rarely
  stalls a burst, it also starts in a pause of 0.5 s after 0.1 s of applying. While the hub has 50 open runs, its first two limits are eight times as high.
- The log is then compacted in segments of 8 MiB. Lagging followers are served from a retained tail of up to 64 MiB
  or 20,000 entries, and otherwise download the database file.
- Every file is verified at start. Damaged files move to `damaged/`, and the disk counts as empty. So do files that give
  an I/O error twice. Those are tried again at each start, until the replica is active again.
- While the replica runs, each page that SQLite reads from the database or its WAL is compared with a checksum in memory.
  A mismatch ends the process with exit code 70, and so does any rollback of the applied state.
- A failed read, write or fsync, also within a query, deletes the witness and ends the process with exit code 70, before any
  acknowledgement. The next start writes the unconfirmed data again, since Linux keeps it in its cache without storing it.

## The files' layout in release 0.6

The binary files start with a header: an 8-byte magic number, a 4-byte version, a body and the CRC-32 of
all that. Integers are big-endian. A file of an unknown version stops the start and is left alone.
A record's hard state may end with `is_new`, `commit_position` and `voted_epoch`, and `consensus_snapshot` with `epoch_starts`.

| File | Content |
|---|---|
| `log-N.segment` | A header (`RBRAFTLG`) with a random 8-byte marker, then records, then zeros. A record is the marker, the payload's length (4 bytes), the previous record's digest, its own digest, and a MessagePack `WriteBatch` (`consensus/records.py`). A digest is the first 16 bytes of the SHA-256 of the previous digest and the payload. From release 0.4, an entry and a membership end with `leaving_name`, which is empty if absent. |
| `manifest` | A header (`RBSTATE_`) with the generation and the checksum of the database file, 8 bytes each. `consensus/page_checksum.py` defines the checksum. |
| `state-GENERATION.sqlite` | The applied state. The table `consensus_snapshot` holds its log position and members. Opening it with another program can change it, which counts as damage. |
| `NAME.membership` | Beside the node's certificate: a header (`RBMEMBER`) with the log index and term of the last committed membership change, or of a later entry if that one was compacted or a fourth voter is being added; 8 bytes each, big-endian. From release 0.5 that `Membership` follows, in MessagePack. |
| `vouch.log` | JSON Lines, each with `format_version` |
| `NAME.crl` | Beside the node's certificate: every revocation that it has seen, in the format of `revocations.crl`. A restored hub starts with those. |
| `verified/` | In `data_directory`, and safe to delete: the snapshots that were hashed since the boot with the CRC-32 of each segment's prefixes of 4 KiB pages, an empty `ID.unpublished` for each upload that may yield its space, and up to 4,096 compiled plans, each with a checksum over its statistic, schema and software |
| `padding/` | In a hospital's `data_directory`: an empty file `YEAR-SIZE_CLASS-LEVEL-REPETITION` in `loads/` or `mappings/` for each time that [their padding](../docs/memory.md#timing) has grown |
| `receipted` | An empty file in a hospital's `data_directory`, once the hub has acknowledged its ledger. It reveals a [second upgrade](../docs/upgrade.md). |
| `GROUP@NAME.witness` | In `witness_directory`: a header (`RBWITNES`) with the kernel's boot id and a record's digest |
| `GROUP%3Asent@NAME.witness` | The same on a hospital's node, with the id and the last sent ledger position of its 8 latest processes instead of a digest |

The messages between replicas (`consensus/messages.py` and `consensus/peers.py`) travel in the frames above, and
share their version. Each consensus message has an integer tag.
