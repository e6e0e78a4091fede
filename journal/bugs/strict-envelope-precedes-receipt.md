# A restore and a removal refunded a strict envelope that had left

Found by seed 820310 of `delayed_call_campaign`: the sent envelopes exceeded the budget.

**Cause.** A strict envelope left in the same report as its settlement's receipt. If the hub did not apply that report, a restored hospital
recovered the debit as held. After a removal the hub refused it, and a voided strict debit reserves nothing. A colluding hub could keep the envelope.

**Fix.** The envelope leaves only once the hub has confirmed the settlement's receipt.

**Cost.** One more round trip for a strict run, during which a pause stalls it.

**Test.** `test_a_restore_and_a_removal_void_no_strict_debit_whose_envelope_left` in `tests/simulation/test_hospital_scenarios.py`.
