# `node vouch` did not wait for the added replicas of a grown group

**Found by** an independent model tester of operations. The three founders of five lost their disks while the other two
were paused. `group status` listed three replicas, the vouch returned at once, and the empty log won.

**Cause.** Both commands took the members from the replicas that answered, and dropped the profile's other addresses.

**Fix.** Without a leader, every address of the profile is listed and awaited. Cost: a profile that still lists a removed
machine delays a vouch by 20 s.

**Tests.** `tests/consensus/test_group_status.py`.
