# A replica's status stated what it did not know

**Found by** model tests of first use and of the console. A restarted replica gave the advice for a lost quorum. A new
leader showed a lag of 446 for a member that lacked one entry.

**Cause.** No contact yet counted as unreachable, and no acknowledgement as an empty log.

**Fix.** For 1.5 s without a leader, the status says whom the replica is contacting. An unknown lag is empty.

**Tests.** `test_restarted_replica_advises_a_replacement_only_after_its_peers_stay_silent` and
`test_new_leader_reports_no_lag_for_a_member_that_has_not_answered`.
