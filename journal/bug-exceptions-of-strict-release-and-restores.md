# What restores and strict release can still lose

The documents excused these outcomes. Each was examined again, and remains. Their expected failures are in
`tests/simulation/test_hospital_scenarios.py` and `tests/owner/test_repeated_restores.py`.

**A strict run waits for a paused hospital.** The hub has accepted the claim, and hears nothing. In one history the hospital has
paused before sending. In the other it has settled and sent, and the link delays the envelope. Ending the run in the second either
charges an excluded hospital, or refunds an envelope that left and that no allowance covers. Both promises outrank the deadline.
By default a run is now strict only if it and the reserve [pass a quarter of the budget](bug-late-run-reserves-whole-budget.md).
The other ways in (a recovery, a wait of 3 s, a run above a tenth) [are gone](bug-default-dataset-turns-strict.md). The way out is `hospital remove`, then `hospital admit`. On real processes,
with epsilon 2.6 of 10, the run then ended without the hospital, whose debit was refunded with nothing reserved once it resumed.

**An excluded hospital stays charged (`removed`, `lost`).** A removal ends that wait, so it meets the same two histories. After a
restore, the claim [waits for its rows](bug-strict-claim-lost-before-import.md). If it cannot be computed again, and its settlement has a receipt, the disks and receipts are equal whether or not the envelope left. A refund would break the bound of strict release in one of them, and a reserve
would only rename the charge. Computing a revoked request again would run code that is no longer approved. Under escrow release such a debit is voided.
Without that receipt the envelope has not left, unless 0.2 sent it or the hub has lost the receipt too. A refund in that one round trip is open, and was not tried:
the hub would have to reverse an acceptance, with a new record for its witnesses, and prove that no epoch has passed since.
Also open and not tried: a later leader that takes an envelope over and never sends it gives up its refund. A model reviewer found the other arguments here sound.

**A hospital with revoked node certificates keeps its held debits.** The hub must refuse those certificates, so the hospital hears nothing,
whether its claim was accepted or not. Voiding would refund a released partial in the first history. It can release nothing meanwhile, and gets the
verdicts with new certificates.

**Both groups are restored before they meet.** No disk then differs from a history without the later debits and decisions.
