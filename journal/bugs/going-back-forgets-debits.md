# Going back to an earlier release forgot debits and revocations, and nothing asked for a confirmation

Found by an independent model tester of the operator's tools.

**Symptom.** After the documented way back and a second upgrade, each hospital showed 3 spent for 4 released runs.

**Cause.** The way back restores both groups. Releases before 0.4 do not treat that as a loss, and their next sync erases every trace in the state.

**Fix.** A replica writes the empty file `receipted` beside its state once the hub has acknowledged the ledger's chain. No restore replaces it. If the file
exists and neither copy has a receipt of a chain, the hospital records a loss of both copies.

**Open.** While the earlier release runs, only its data owner can make up for the loss, so the guide now gives her the steps. New data directories, or a
first upgrade to 0.4, leave no file. A ledger that 0.1 or 0.2 restored may also lack debits without a receipt. Recording a loss for each such ledger was not
attempted: it would stop hospitals after the loss of one copy, which the simulations of upgrades forbid.

**Test.** `tests/formats/test_second_upgrade.py`, whose second test is expected to fail.
