# After an upgrade, `audit verify` accepted an export without a strict debit's released values

Found by an independent model tester of the operator's tools.

**Symptom.** With the values deleted from both lines of the debit, the export verified with one "recovered" debit, although nothing had been restored.

**Cause.** An earlier release's strict debit could lack its values while its delivery was unconfirmed, so that check waits for the end of the export.
It ran only for exports without a checkpoint.

**Fix.** It also runs after an upgrade, for each debit that the upgrade restated as settled.

**Test.** `test_an_upgrade_excuses_no_removal_of_a_strict_debits_values`.
