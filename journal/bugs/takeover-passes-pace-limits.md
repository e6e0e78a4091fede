# A takeover charged a researcher past her daily cap

Found by an independent model tester who followed earlier leads.

**Symptom.** New questions were refused as `pace_limit`, but three with reserved values were charged to her: 2.3379 for a cap of 2.2711.

**Cause.** A takeover skipped all paced limits, since it changes no total of the budget. Its charge does move to her totals.

**Fix.** It must fit her unlocked cap unless the reserved debit is hers, and her daily cap unless that debit is hers and of today.
The audit does not check this, since the ledgers of 0.4 have such debits and must still verify.

**Test.** `test_a_takeover_stays_within_the_paced_limits_of_its_researcher`.
