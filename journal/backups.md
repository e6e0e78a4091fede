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
