# A rollback of the hub stops a hospital that only lost power

Release 0.5 has it. A random history showed it once changes to the run path had drawn every history again.

The hub and a hospital lose power together, and take it for that. The hub keeps `assumes_no_loss` until every hospital has synced, since an absent one could still prove that it was
a rollback of both. If the hub now returns to images from that time, and a hospital proves this second event, the hub cannot tell which of its two epochs the proof concerns.
It makes the first hospital append a `LossEntry`. That errs toward the budget, and costs a confirmation by a data owner.

**Fix.** A hospital that has returned its records since the first epoch proves nothing new about it. The hub's network records now list its last 32 generations, so each hospital stores them with the roster and returns them with its proof.
An assumption names its generation, and a proof counts against it only if the prover's list lacks that one. If the prover had shown the first loss in a history that the hub then lost, the roster that it stored with the list still has that result.

The first plan was for a hospital to store only the generation of its last sync. Generations are random, so the hub could not have placed one that began after the images.

**Test.** `test_a_rollback_to_just_after_a_power_loss_stops_no_intact_hospital` in `tests/simulation/test_hub_rollbacks.py`. The simulator's checker no longer excuses this stop.

## The opposite order

The hub returns to images while the only hospital that can prove it is absent. The hub and another hospital then lose power, and the first returns.
It has seen neither generation, so its proof also counted against the power loss. If it returned before the other hospital had synced, the hub marked that one's copy as lost, with the same result.

**Fix.** The hub dates each proof. The rollback began the generation after the last one that both know. The proof counts only against a hospital that has not been current since then:
one that has not synced, or whose assumption covers that generation. Without a common generation, it counts against all as before.

A first proof no longer ends every assumption, so a second hospital's proof now counts although its copy is already lost. It may have seen a later rollback.
A hospital stores the list of generations before a new revocation list, so that it cannot date a lost revocation too early.

**Tests.** `test_a_power_loss_after_an_unproved_rollback_stops_no_intact_hospital` and `test_the_proof_of_a_second_rollback_counts_after_that_of_the_first`.
