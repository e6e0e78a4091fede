# A paused replica undid a later `group add` or `group remove`

**Found by** an independent model tester of the core. A removed replica was a voter again once a paused follower
resumed.

**Cause.** The follower still had a hedged copy of the call, and stamped it with its current membership.

**Fix.** The call carries the commit index that the client saw first. The leader refuses it if the members have changed
since, unless it is already satisfied. Cost: of two concurrent changes, one must be repeated.

**Tests.** `test_delayed_addition_does_not_undo_a_later_removal`.
