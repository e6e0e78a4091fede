# A hub restore lost a result that excluded a hospital as `restored`

**Found by** seed 860000 of `hub_loss_campaign`, once its excuses were narrowed. A model tester of the core had seen it once on real processes. The contributor's debit stayed.

**Cause.** A restored hospital declines a run whose held debit it has recovered without the value. It commits the refund, but no decline, since a decline after a debit could
refute a released claim. So no ledger had the reason, and the rebuild gave up.

**Fix.** The run's witnesses commit that exclusion, as the outcome `owner_restored`.

**Test.** `test_a_result_survives_the_refund_of_a_restored_hospitals_held_debit` in `tests/hub/test_lost_results.py`.
