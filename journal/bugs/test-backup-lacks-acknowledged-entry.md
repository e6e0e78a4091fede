# A test's copy of a killed leader lacked an acknowledged entry

**Found by** a full run of the test suite, which kept no message. A loop on a loaded machine repeated it once in 128 runs.

**How it showed.** `test_group_is_restored_after_most_founders_were_replaced[before-True]` read no value for a key that the group had acknowledged before the backup.

**Cause.** The test killed the leader just after its reply, and copied its disk. Both followers can commit an entry before the leader has written it. The log
in the failed run's copy had no such entry, and the test then erased every other disk. The product was correct.

**Fix.** The leader syncs its log before the test kills it. The assertions are unchanged. The other tests that copy a disk either copy every disk of a group, or
expect no particular entry in the copy.

**Test.** `tests/consensus/test_restored_members.py`.
