# A rebooted majority waits while one replica is down

**Open.** Replicas A and B of three reboot while C is down. Both disks are current, yet the group elects no leader until
C runs.

**Cause.** The witness ends with a reboot, so neither replica can prove that its disk is current.

**Why it stays.** Compare two histories:

1. A and B lose power with current disks.
2. A and C commit an entry that B lacks. A's machine then returns to an image from before that entry, and B reboots.

A and B hold the same bytes in both, and C is silent in both. If they resume in the first, they resume in the second, and
lose an acknowledged entry, such as a debit, with only one old disk of three. Confirmed data ranks above availability.

An independent model reviewer checked this argument and found it sound on one condition: the rollback of a whole machine
is among the tolerated faults. If only data disks could roll back, a witness synced to a second disk would tell the
histories apart, at the cost of a second sync per write. That was not built.

A second reviewer noted that a hospital could tell the histories apart by the hub's receipts, for every change that a client saw acknowledged. The argument holds there only
for a saved debit without a receipt yet. Release 0.4 resumed a hospital from its receipts, which [lost data](majority-election-loses-commits.md), and that was deleted again.

**Way out.** Start C, or its replacement with an empty disk.

**Test.** `test_rebooted_majority_resumes_without_an_operator_while_one_replica_is_down` in
`tests/simulation/test_lost_histories.py`, an expected failure.
