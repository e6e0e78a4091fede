# A removal left a restored strict claim charged although its envelope never left

Found by a model reviewer of the [wait for a restored hospital's rows](strict-claim-lost-before-import.md).

**Symptom.** A hospital was restored after the hub had accepted its strict claim, and before the settlement had a receipt. It was removed while it waited for its rows, and stayed charged.

**Cause.** The wait settles the debit, so that budgets can be read. A recovered debit named no sender, so no process could state that the envelope had not left.

**Fix.** A strict envelope leaves only after its settlement's receipt, so that of a debit recovered as held has not. The leader that settles it becomes its sender,
and no later leader takes it over while there is no partial to send. Two cases keep the debit. Releases 0.1 and 0.2 did not wait for that receipt, so a recovery
that reaches back before the upgrade names no sender. And a restored hub may have lost the receipt, so the hospital still tells the hub that the envelope may have left.

**What remains.** A claim that ends as `lost` [stays charged](exceptions-of-strict-release-and-restores.md).

**Tests.** `test_a_removal_refunds_a_restored_claim_whose_envelope_never_left` in `tests/simulation/test_hospital_scenarios.py`, and
`test_a_recovered_strict_debit_is_refundable_unless_0_2_made_it` in `tests/owner/test_repeated_restores.py`.
