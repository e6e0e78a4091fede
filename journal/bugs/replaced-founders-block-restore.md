# A group whose founding majority had been replaced could not be restored

Found by an independent model tester of the hub's recovery.

**Symptom.** After hub-4 and hub-5 had replaced two founders, a start with empty disks or earlier backups elected no leader. `node vouch` refused
the new machines as non-members, and hub-1 waited for the two removed ones, whose certificates were revoked.

**Cause.** A disk knew its members only from its own log, or else from the founders' `node.toml`.

**Fix.** `NAME.membership`, which is outside the data directory, now holds the members too. A replica whose log ends before that membership
uses it until it knows a leader, and as leader appends it with its first entry. That is safe without a vouch too: the membership was committed, so
while one of its voters has an intact disk, that disk's log is more complete and wins the election. The first start of this release adds the members to the file.

**Rejected.** Letting `node vouch` state the members would make a typing error a way to two groups.

**Cost.** None. A group that has lost every home directory too still has only the members of its backup.

**Test.** `test_group_is_restored_after_most_founders_were_replaced` in `tests/consensus/test_restored_members.py`.

## Without any `NAME.membership`

An independent model tester of the operator's tools replaced two of three machines, and then lost every disk and every such file. The guide's steps never ended, since one voter of the backup's three was left.
Nothing on those machines proves the later members, so the operator must name them. The guide now has her found the group again with empty disks, which we ran once at the hub and once at a hospital.
`test_the_current_members_start_empty_without_any_membership_file` in `tests/deploy/test_hub_procedures.py` follows that step.
