# `group wait` passed while a replica's disk hung

**Found by** an independent model tester of operations. Stopping another replica, as documented, then lost the quorum.

**Cause.** Health checked catching up only once, after the start.

**Fix.** An entry that has waited 5 s for its sync or apply is a problem. `group wait` also has each replica sync a
record and serve a read, which covers an idle group.

**Tests.** `test_replica_with_a_hung_disk_measures_its_lag` and
`test_idle_replica_whose_disk_hangs_fails_the_progress_check`.
