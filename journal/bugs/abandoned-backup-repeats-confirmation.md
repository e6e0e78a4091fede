# A backup of an abandoned history voided a hospital's budget and approvals again

**Found by** an independent model tester of the operator's tools, and by seed 734 of the simulator's hub loss campaign.

**Symptom.** Both groups were restored, and the data owner confirmed the budget. Later only the hospital was restored, from a backup that was newer than the one of that restore but older than the loss.
Runs excluded it as `budget_unconfirmed`. In the simulator, such a backup made the hub believe in a new loss, which stopped another hospital that had only rebooted.

**Cause.** The backup has receipted records that the hub lacks, which the hospital took as proof that the hub was rolled back.

**Fix.** It is no proof if the hospital was restored, and only the hub's branch has a `LossEntry` after the common records. The hospital signed that entry, and the confirmation after it covers the abandoned debits.
The hospital adopts the hub's branch, and repeats the backup's rejections and revocations.

**What remains.** If the backup's branch has a `LossEntry` too, which takes two double losses, a confirmation is still needed. That branch may be the later one, and a dishonest hub must not take its records back.

**Test.** `test_a_backup_of_an_abandoned_history_needs_no_second_confirmation` in `tests/owner/test_double_losses.py`. `test_a_backup_of_an_abandoned_history_with_a_loss_needs_no_further_confirmation` is the expected failure.
