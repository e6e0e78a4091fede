# After a restore, `group status` advised starting a removed machine

**Found by** an independent model tester of the operator's tools, with a backup from before a machine's replacement.

**Cause.** A backup has the members of its time, and no restored replica knows of the later removal.

**Fix.** The advice for an unreachable member names this case and its steps, and so does the procedure, which now asks for a backup after each change.

**Test.** `test_advice_for_an_unreachable_member_covers_a_removal_that_a_restore_undid` in `tests/consensus/test_group_status.py`.
