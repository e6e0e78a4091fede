# Backups

Background and method: [Certificates and backups](deployment-certificates-and-backups.md).

| Option | Problem |
|---|---|
| Stop a follower and copy its directory | Every backup costs the group its redundancy. |
| SQLite's backup API | The applied state is in one open transaction, and the log would be missing. |
| **Copy the live files, state before log, and verify the copy** | A checkpoint during the copy makes it invalid, so it is repeated, up to 5 times. |

The copy is verified by opening it exactly as a starting replica would. A restored replica needs no
special mode, since every start already distrusts its disk.

The first version also verified a restore that way. A replica takes a damaged last record for a torn
write, though, so that damage would pass whenever the record held no entry. The archive now lists
each file's SHA-256.

Snapshots are left out. They hold patient rows, they are far larger than the log, and importing the
same files gives the same snapshot id.

## The rules in release 0.6

The node keeps running and only defers its checkpoints, and the copy is verified before it is written. It holds the ledger and the
noised values, or the hub's blobs, but no patient rows, so keep the imported files as well. A hospital's backup has its
[noise secret](../docs/privacy.md#noise): protect it like a key. The hub's has no refused envelope. An existing file is not overwritten. A killed backup leaves a `.backup-*` directory
with the same secrets, which the node's next backup to that directory deletes. Also back up each node's home
directory, which has its key, and the authority's directory.

Most of a hub's backup is its [archives](../docs/hub.md#archives), which never change. With `--archives DIRECTORY` they are kept there and not in the file,
and each later backup of any replica verifies them and adds only the new or damaged ones. `node restore` then needs the same option.

The target disk needs space for the backup, for its largest file once more, and for 256 MiB that a node on that disk may need. Otherwise the backup is refused.

If a voter of the hub lacks part of a blob that its log references, its backup waits 15 s for the repair and is then refused.
Restart that node, or back up another.
