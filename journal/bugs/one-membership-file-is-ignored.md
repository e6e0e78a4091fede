# A `NAME.membership` counted only on the replica that had it

**Found by** an independent model tester of the consensus fixes, who checked the claim that [a re-formed group](grown-group-refounds-itself.md) cannot be prevented.

**Symptom.** hub-3 was down while hub-4 was added. hub-1 lost its data disk and kept its file, and hub-2 returned to an image. hub-3 was elected with hub-1's vote, and an
acknowledged request was lost. In a restore whose newest backup was on a machine without that file, the group elected nobody, or undid a replacement.

**Cause.** The file made only its own replica stale and changed only its own campaign. The candidate counted votes among the members of its log.

**Fix.** Vote requests and responses carry the file's position and members while the sender's log ends before them. A leaderless member that knows no later entry adopts them,
and drops its open election. The entry is committed on a majority of those members, so a candidate that lacks it wins only if disks have lost it, and then needs
every member or a vouch. A machine that the record omits [gets no vote](removed-machine-wins-after-restore.md) from a replica with that record.

**Tests.** `test_one_current_file_prevents_the_election_of_an_uninformed_voter` and `test_group_is_restored_after_most_founders_were_replaced` in `tests/consensus/test_restored_members.py`.
