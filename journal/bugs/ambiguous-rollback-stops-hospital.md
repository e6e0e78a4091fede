# A rollback of the hub stops a hospital that only lost power

Release 0.5 has it. A random history showed it once changes to the run path had drawn every history again.

The hub and a hospital lose power together, and take it for that. The hub keeps `assumes_no_loss` until every hospital has synced, since an absent one could still prove that it was
a rollback of both. If the hub now returns to images from that time, and a hospital proves this second event, the hub cannot tell which of its two epochs the proof concerns.
It makes the first hospital append a `LossEntry`. That errs toward the budget, and costs a confirmation by a data owner.

**Fix.** A hospital that has returned its records since the first epoch proves nothing new about it. The hub's network records now list its last 32 generations, so each hospital stores them with the roster and returns them with its proof.
An assumption names its generation, and a proof counts against it only if the prover's list lacks that one. If the prover had shown the first loss in a history that the hub then lost, the roster that it stored with the list still has that result.

The first plan was for a hospital to store only the generation of its last sync. Generations are random, so the hub could not have placed one that began after the images.

**Test.** `test_a_rollback_to_just_after_a_power_loss_stops_no_intact_hospital` in `tests/simulation/test_hub_rollbacks.py`. The simulator's checker no longer excuses this stop.

**Still open.** The opposite order remains. The hub returns to images while the only hospital that can prove it is absent. The hub and another hospital then lose power, and the first returns.
Its proof concerns the rollback, but it has seen neither generation, so it also counts against the power loss. A random history showed that. It errs toward the budget, and its scripted history is expected to fail.

**Rejected: dating the proof.** Commit 7d840fbc counted a proof only against the generation that the rollback began. That ended the needless stop. But an independent test replaced the power loss by a second return to images, of the hub and the hospital together.
The hospital had lost three settled debits, and went on. Disks and messages are equal in both histories, so no rule serves both, and the budget comes first.

**A proof that looked like a repetition.** The same test took the hub's image while the prover was syncing after a first rollback. That image already calls the prover's copy lost, so its proof of the second rollback was ignored, as in 0.5.
Such a proof now counts if the prover knows a generation in which its copy was already lost, since only then can it have synced. Counting every one stopped an intact hospital in a random history.
Counting it only against a generation whose predecessor the prover knows missed a power loss of the hub after the rollback, as a review showed. `test_a_proof_counts_although_the_image_has_an_earlier_one` and `test_the_proof_of_an_earlier_rollback_stops_a_hospital_that_lost_debits` have both histories.
