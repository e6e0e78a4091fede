# Vouches elected an empty log although the intact replica answered again

**Found by** an independent model tester of operations. Two of three hub disks were lost while the leader was paused.
`node vouch` waited until the leader resumed, and an empty log won half a second later.

**Cause.** The command stopped waiting at a status reply, but a replica knew of a newer log only from a request for its
vote. A deposed leader sends none for an election timeout, and a reconnected one only after its next dial.

**Fix.** The vouch names the voters that answered the operator. Each counts as having the newest log until it has
requested or granted a vote. A later vouch also overrides an earlier one that had given that voter up.

Cost: a voter that answers the operator but cannot reach its peers blocks the election. Reconnect it, or stop it and vouch
again.

A second tester restarted the vouched replicas, which forgot whom they awaited. A replica that restarts between its vouch and the election now
awaits every voter, so giving one up takes another vouch.

**Tests.** `test_vouch_awaits_a_voter_that_only_the_operator_has_heard` and `test_a_restart_after_a_vouch_gives_up_no_voter`.
