# Results were lost when only learners lost their disks

**Found by** an independent model tester of storage. With three learners, 10 of 10 results that had been read were gone.

**Cause.** A blob went to its writer's successors by name, and learners' copies counted toward its quorum and toward a
removal's check.

**Fix.** Blobs go to the voters, and only those count. Cost: a learner reads every item from a voter.

**Tests.** `test_only_voters_form_the_quorum_of_a_write`. The simulator's checker now counts only voters too.
