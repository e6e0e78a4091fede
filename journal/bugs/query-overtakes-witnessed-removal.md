# After a hub restore, a late query gave an exclusion a second reason

**Found by** seed 96 of `hub_loss_campaign`, once its excuses were narrowed. A result that excluded a hospital as `removed` was lost, and the contributor's debit stayed.

**Cause.** The run was open in the backup, and past its deadline. The removed hospital synced first, and asked about its held strict debit. The hub recorded `deadline`
at once, although the witness of the removal had yet to sync. The rebuild then gave up at the two reasons.

**Fix.** The claim is still refused at once, but during a recovery its reason waits for the witnesses, as that of a decline does. A deferred `deadline` is announced when it is recorded.
The first version also waited after a mere reboot. 17 of 600 seeds of `network_campaign` then saw a refund before the run showed its exclusion, so that part was removed.
A model reviewer then lost the result again after a rollback to images, and wrote the present rule: in the grace period of an epoch, such a query is undecided and no expiry is announced
until the run's hospitals and witnesses have synced. Cost: after a reboot with one of them absent, an earlier run closes up to 3 s later.

**Tests.** `test_a_query_on_an_expired_run_does_not_overtake_the_witness_of_a_removal` the following test, and `test_an_expiry_after_a_rollback_awaits_the_witnesses_for_the_grace_period`, in `tests/hub/test_lost_results.py`.
