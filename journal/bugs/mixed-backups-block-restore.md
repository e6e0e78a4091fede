# Backups from both sides of an earlier restore elect no leader (open)

**Found by** an independent model tester of operations.

**Symptom.** The hub had been restored once. At the next restore, two replicas got backups from before that, and one from after it. After every vouch all three stayed candidates. Erasing the two and vouching again brought the hub up.

**Cause.** The two wait for the replica with the newest log. That replica counts no vote that names a committed entry which its log lacks.

**Options.** These were judged by reading, and neither was built.

- A vouch could make such a vote count. The highest term would then win, but after a clock was set back the lost history can have it, and its election would discard the acknowledged writes of the other.
- The status could name the replicas to erase. It has only the same terms to judge by, so it could name the wrong ones.

The operations guide now says not to mix such backups, and which to erase.

**Test.** `test_vouches_end_a_restore_from_backups_of_two_histories` in `tests/simulation/test_lost_histories.py` is the expected failure.
