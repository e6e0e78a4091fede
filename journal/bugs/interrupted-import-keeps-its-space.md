# An interrupted import blocked its own repetition

An independent model tester of storage pressed Ctrl-C during an upload to disks of the documented size, and the repetition was refused for lack of space. After a loss of the rows, two interrupted attempts filled the disks for good.

**Cause.** Since [each import has a new id](missed-import-shows-changed-rows.md), a repetition no longer overwrites the earlier upload. A replica deletes no unpublished snapshot while rows are lost, since it may be their last copy.

**Fix.** `dataset import` deletes its upload if it fails before it asks for the publication. Only that process knows the id, so nothing can have published it, and a replica checks its log too.
An upload that lacks space also deletes the other incomplete ones that have been idle for a second, which covers a killed client or a dropped connection.

**Rejected.** A salt that follows from the current publication passed both of the tester's scripts. But a replica that misses the repetition would show whether the rows had changed since the first attempt, and privacy precedes availability.

**A second fix.** A later tester killed the client after its upload, or pressed Ctrl-C twice, and the complete uploads blocked the restore again. An upload that lacks space now also evicts the complete ones that have been idle for a second.
Two kinds of unpublished snapshot must survive that: one whose publication is about to commit, and one whose publication a restore has lost.

- An installation leaves an empty marker in `verified/`. Only a snapshot with that marker is evicted, so a lost marker is the safe case.
- A publication counts the copies with a status call, which now names the snapshot. A replica deletes the marker before it answers. If the log still lacks the publication after 10 minutes, that process may evict the copy again.
- A replica also deletes the marker of each snapshot that its log names, and passes a read barrier before an eviction.

An independent model tester of this fix found two gaps. A fetched copy kept its marker for up to 10 s, so a kill and a restore could let an upload evict it. And a fetch was refused for space without any eviction.
A fetch now deletes its marker at once, and counts evictable uploads as free space, so it evicts them only if it then fits.

**Also rejected.** An eviction after some idle time alone would delete the last copy of a lost publication, and would race with a slow commit. A second count after the commit only notices that race.

**Cost.** An upload that cannot fit still evicts an idle one that would, whose import then fails and must be repeated. A publication that has counted the copies and then fails keeps them for 10 minutes.
If the replica restarts in that time, it cannot tell that from a lost publication. The copy then stays for 70 minutes, or while rows are lost until `discard_snapshot`, which the refusal names.

**Tests.** `test_an_interrupted_import_deletes_its_upload` in `tests/cli/test_snapshot_commands.py`, and those from `test_an_upload_without_space_replaces_only_an_idle_one` on in `tests/owner/test_snapshot_retention.py`.
The later tester's script, with two killed imports, restarted replicas and room for 2.5 snapshots, now restores the rows.
`test_the_upload_of_a_failed_publication_does_not_block_the_next_import` is the expected failure.
