# Before its recovery, a restored hospital listed the wrong data owners and refused a removal

Found by an independent model tester of the operator's tools.

**Symptom.** `data-owner list` omitted a data owner who was newer than the backup, and `data-owner remove` did not find her. The recovery then listed her.

**Cause.** Both answered from a ledger that had not been compared with the receipts.

**Fix.** The list waits for that comparison, so after a power loss it needs the hub. Until then, the removal of any name is recorded.

**Test.** `test_a_restored_hospital_shows_no_stale_listing_and_takes_any_removal` in `tests/simulation/test_hospital_scenarios.py`.
