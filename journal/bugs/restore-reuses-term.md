# A restore reused the terms of the history that it lost

**Found by** independent model testers of storage and of operations. A disk from before a restore rejoined as healthy,
and showed 1.55 spent where its peers showed 10.

**Cause.** A unanimous election added exactly a million to the term, so two histories had different entries with an
equal index and term.

**Fix.** An epoch's number is the Unix time, or higher than the last, and its first term is random. Randomness alone
would let the lost history outrank the new one half of the time. Since clocks can be wrong, snapshots also list where
each epoch starts, and log records carry the commit position. A replica with a commit of another epoch exits, and a
candidate counts no vote of a replica whose commit it lacks. Cost: terms have 16 digits, and a disk of a lost history
must be emptied by hand.

**Tests.** `test_restores_of_the_same_backups_share_no_term` and the `test_disk_of_a_lost_history_*` tests.
