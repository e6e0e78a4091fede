# A vouch discarded the newest backup, and overwrote the only copy of lost data

**Found by** independent model testers of operations and of storage. The documented restore vouched for two older
backups, and the replica with the newest exited. A killed replica that returned after a vouch was overwritten.

**Cause.** Vouched replicas elected one of themselves at once. A restarted replica knew only its checkpoint as
committed.

**Fix.** After a vouch, replicas yield to a voter with a more complete log that ran at the time, and the vouch covers
that one too. `node vouch` waits up to 20 s for starting replicas. A term shows whether its epoch followed a vouch, and
a replica whose log is more complete than that epoch's start exits untouched. Storing the commit index would not have
sufficed: a follower can hold an acknowledged entry without knowing of its commit. Cost: a replica with only uncommitted
extra entries exits too.

**Tests.** `test_vouching_for_older_disks_elects_the_newest_running_one` and
`test_vouch_overwrites_no_entry_whose_commit_the_holder_has_not_learned`.
