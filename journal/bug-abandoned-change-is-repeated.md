# A newer backup repeated a lost change over an acknowledged one

Found by an independent model tester of histories.

**Symptom.** An unacknowledged budget of 20 was backed up, and lost in a restore. A budget of 2 was then acknowledged. After a restore of the
newer backup the budget was 20. A data owner's removal was undone in the same way.

**Cause.** A recovery took every change whose start had no receipt for one that followed the restore.

**Fix.** A change's start carries the consensus epoch. Only a change of the present epoch is repeated over a recovered change of its subject.

**Cost.** A reboot between a restore and its recovery can undo an unacknowledged change from that interval.

**Test.** `test_a_backup_of_an_abandoned_history_undoes_no_acknowledged_change` in `tests/owner/test_repeated_restores.py`.
