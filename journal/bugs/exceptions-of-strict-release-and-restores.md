# What restores and strict release can still lose

**Today.** Release 0.4 deleted strict release and these tests. [Which exceptions remain](../unavoidable-exceptions.md) supersedes this list. The rest of this entry is from the time of the bug.

The documents excused these outcomes. Each was examined again, and remains. Their expected failures are in
`tests/simulation/test_hospital_scenarios.py` and `tests/owner/test_repeated_restores.py`.

**A strict run waits for a paused hospital.** The hub has accepted the claim, and hears nothing. In one history the hospital has
paused before sending. In the other it has settled and sent, and the link delays the envelope. Ending the run in the second either
charges an excluded hospital, or refunds an envelope that left and that no allowance covers. Both promises outrank the deadline.
By default a run is now strict only if it and the reserve [pass a quarter of the budget](late-run-reserves-whole-budget.md).
The other ways in (a recovery, a wait of 3 s, a run above a tenth) [are gone](default-dataset-turns-strict.md). The way out is `hospital remove`, then `hospital admit`. On real processes,
with epsilon 2.6 of 10, the run then ended without the hospital, whose debit was refunded with nothing reserved once it resumed.

**An excluded hospital stays charged (`removed`, `lost`).** A removal ends that wait, so it meets the same two histories. After a
restore, the claim [waits for its rows](strict-claim-lost-before-import.md). If it cannot be computed again, and its settlement has a receipt, the disks and receipts are equal whether or not the envelope left. A refund would break the bound of strict release in one of them, and a reserve
would only rename the charge. Computing a revoked request again would run code that is no longer approved. Under escrow release such a debit is voided.
Without that receipt the envelope has not left, unless 0.2 sent it or the hub has lost the receipt too. A removal then [refunds it](restored-claim-stays-charged.md). A refund of a `lost` claim in that one round trip is possible, and was not tried.
The hospital cannot make it alone: the hub gives the same reply if it was restored too, after the partial was read. The hub would have to reverse an acceptance, with a new record
for its witnesses, and prove that no epoch has passed since. `test_a_lost_claim_whose_envelope_never_left_is_not_charged` is the expected failure.
Also open and not tried: a later leader that takes an envelope over and never sends it gives up its refund. A model reviewer found the other arguments here sound.

**A hospital with revoked node certificates keeps its held debits.** The hub must refuse those certificates, so the hospital hears nothing,
whether its claim was accepted or not. Voiding would refund a released partial in the first history. It can release nothing meanwhile, and gets the
verdicts with new certificates.

**A backup of 0.2 is restored before the hospital has reached the hub under 0.3.** The hub accepted a strict claim and then removed the hospital. In one history the envelope
never left, and 0.2 refunded it. In the other it left and was delayed, and the debit stayed. The backup, the receipts and the hub's answer are equal in both. A refund in the second
lets a colluding hub read a partial beyond the budget, so both are charged.

**Envelopes of 0.1 or 0.2 were in flight at a restore.** In one history an envelope left, and the hub kept it without committing its receipt. In the other none left. Every honest disk is
equal. Reserving the whole allowance would cover the first, and take that budget from every hospital in the second.

**The hub is restored while a restored hospital fetches its partials.** Both backups precede the run, and the hospital's rows have since been replaced. Two histories with different
earlier rows then differ only in hashes, and need different results. With the same rows and software, and the signed run from another contributor, the partial could be computed again.
That was not tried: the hub's recovery, which blocks all runs, would have to wait for each of those computations.

**Both groups are restored before they meet.** No disk then differs from a history without the later debits and decisions.
