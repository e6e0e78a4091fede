# A hub restore lost a strict result whose hospital still had the envelope

Found by an independent model tester of the final code, 7 times in one random history.

**Symptom.** A hospital was cut off or killed just after its strict delivery, and the hub was restored before it had asked again. The result, which had been read,
gave `ConflictError` for good, and the debit stayed.

**Cause.** A hospital returned only the partials whose delivery the hub had confirmed.

**Fix.** It also returns, to a hub that is recovering, each settled strict envelope that may have left. It first commits that the envelope counts as sent, so that no
earlier leader can have it refunded. A run waits for an accepted strict claim until it arrives or its owner is excluded. So the hub uses the partial unless a witness has
that exclusion or the owner is removed. Unlike a confirmed partial, it refutes no result.

**Wrong guess.** At first every envelope of another process counted as sent. A model reviewer showed that this sent one that had never left, and kept a removed hospital charged.
The leader now asks the running replicas first (`test_a_hub_restore_sends_no_strict_envelope_that_an_earlier_leader_withheld`).

**Cost.** If the only replica that knows is down then, the envelope may be in a result that was read, or may never have left. The result ranks first, so a removed hospital stays charged.

**Why not for escrow.** A held escrow debit's envelope may have been accepted, or have been late and excluded before a witness committed that. Every disk is
equal in the two histories, and a rebuilt result would change in one of them. That run stays lost.

**Tests.** `test_a_strict_result_survives_a_restore_before_its_delivery_is_confirmed` in `tests/simulation/test_hub_copies.py`, and the two tests
`test_an_unconfirmed_strict_partial_...` in `tests/hub/test_lost_results.py`.
