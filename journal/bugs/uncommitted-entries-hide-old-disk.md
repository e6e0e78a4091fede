# Uncommitted entries hid a disk from before a growth

**Found by** an independent model reviewer. A leader's disk was copied after 40 calls without a quorum, and the group
then grew while a voter was down. After a power failure that copy, an empty disk and that voter elected a leader, and a
settled debit lost its value.

**Cause.** `NAME.membership` held only an index, which the copy's uncommitted entries reached.

**Fix.** The file holds the term too, and a disk is stale unless it has that very entry. Comparing last positions would
not suffice, since an uncommitted entry can have a higher term than one that commits later. Cost: a replica that first
records a change after compacting its entry records its log's base, so its backups from before that base count as old.

**Test.** `test_uncommitted_entries_do_not_hide_an_old_disk`.
