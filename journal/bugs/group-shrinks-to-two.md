# `group remove` shrank a group to two replicas

**Found by** an earlier model test of first use. The group then survived no failure.

**Cause.** The leader checked only that a majority stayed active.

**Fix.** It refuses to go below three voters. Cost: a replacement must be added first.

**Tests.** `test_removal_that_would_leave_two_voters_is_refused`.
