# A removed hospital that rebooted showed no budget until it was admitted

Found by a model's review of the promises.

**Cause.** Budget reads wait until the ledger has been compared with its receipts. That happened only in a session, which the hub
refuses to a removed hospital.

**Fix.** A removed hospital reads its receipts without a session, and recovers from them.

**Test.** `test_a_removed_hospital_shows_its_budget_after_a_reboot` in `tests/simulation/test_hospital_scenarios.py`.
