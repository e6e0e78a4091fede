# A data owner can see the value of a strict debit that is then refunded

**Open.** Found by an independent model tester of the final code.

**Symptom.** The link to the hub is cut between the settlement and the envelope, and the hospital is removed. `list_debits` has shown the
noised value, and the debit then becomes `voided`. Only that hospital's data owners see it.

**Cause.** A value is shown from its settlement, and an envelope that never left is refunded after that.

**Not tried.** Hiding the value until the delivery would fix it, but the audit and the history checker require every settled debit's values,
so exports would have to change too. It was found too late for that.

**Test.** `test_no_value_is_shown_of_a_strict_debit_that_is_then_refunded` in `tests/owner/test_envelope_refunds.py`, an expected failure.
