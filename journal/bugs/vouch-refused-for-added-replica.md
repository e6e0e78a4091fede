# Every replica refused a vouch that `group status` asked for

**Found by** an independent model tester of storage. Two added replicas of three lost their disks, and the group stayed
down.

**Cause.** An added replica with an empty disk knows no members, and so denied being a voter.

**Fix.** A request for its vote shows that it is one.

**Tests.** `test_added_voter_with_an_empty_disk_can_be_vouched_for`.
