# A data owner could see the value of a strict debit that was then refunded

Found by an independent model tester of the final code.

**Symptom.** The link to the hub was cut between the settlement and the envelope, and the hospital was removed. `list_debits` had shown the
noised value, and the debit then became `voided`. Only that hospital's data owners saw it.

**Cause.** A value was shown from its settlement, and an envelope that never left is refunded after that.

**Fix.** A value is hidden while some process may yet show that its envelope never left. A replica now also commits that a refused strict envelope did leave it,
which ends that state. The signed head of an export names the withheld runs, so the audit still detects values that someone else removed.

**Not chosen.** Giving up the refund when a data owner reads would charge an excluded hospital. Delaying the read would block exports for as long as the hub is away.

**Cost.** The value appears up to 0.3 s later, as under escrow, and a read waits for that. If the hub refuses the envelope and the only machine that knows has rebooted, it never appears.

**Tests.** `test_a_strict_debit_shows_its_value_only_once_it_cannot_be_refunded` in `tests/owner/test_envelope_refunds.py`,
`test_a_strict_debit_shows_its_value_once_its_sent_envelope_is_refused` in `tests/simulation/test_hospital_scenarios.py`, and
`test_only_a_strict_debit_that_the_head_names_may_lack_its_values` in `tests/audit/test_rules.py`.
