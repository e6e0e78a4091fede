# The recovery of a removed hospital stopped the hub for 7 to 18 s

Found by an independent model tester of the operator's tools, with 250,000 runs since the backup.

**Cause.** Without a session, the hospital asked for every verdict in one report, which is one command of the hub's log.

**Fix.** It asks for 1,024 at a time.

**Test.** `test_a_removed_hospital_asks_for_its_verdicts_in_pages` in `tests/simulation/test_hospital_scenarios.py`.
