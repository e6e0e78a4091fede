# A newer backup repeated a lost change over an acknowledged one

Found by an independent model tester of histories.

**Symptom.** An unacknowledged budget of 20 was backed up, and lost in a restore. A budget of 2 was then acknowledged. After a restore of the
newer backup the budget was 20. A data owner's removal was undone in the same way.

**Cause.** A recovery took every change whose start had no receipt for one that followed the restore.

**Fix.** The state notes where a restored ledger ends, and only a later change is repeated over a recovered change of its subject. A restore
of machine images looks like a reboot, and an image can be from between a restore and its recovery. So such a change is repeated only if it started in the present epoch, or if it only restricts.

**Wrong guess.** The first fix used the epoch alone. A further model tester rebooted between a restore and its recovery, which undid a removal.

**Tests.** `test_an_image_from_before_a_recovery_undoes_no_acknowledged_change`, `test_a_reboot_before_the_recovery_undoes_no_restriction` and
`test_a_backup_of_an_abandoned_history_undoes_no_acknowledged_change` in `tests/owner/test_repeated_restores.py`.
