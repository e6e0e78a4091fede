# Going back to an earlier release forgot debits and revocations, and nothing asked for a confirmation

Found by an independent model tester of the operator's tools.

**Symptom.** After the documented way back and a second upgrade, each hospital showed 3 spent for 4 released runs.

**Cause.** The way back restores both groups. Releases before 0.4 do not treat that as a loss, and their next sync erases every trace in the state.

**Fix.** A replica writes the empty file `receipted` beside its state once the hub has acknowledged the ledger's chain. No restore replaces it. If the file
exists and neither copy has a receipt of a chain, the hospital records a loss of both copies.

**Open.** While the earlier release runs, only its data owner can make up for the loss, so the guide now gives her the steps. New data directories, or a
first upgrade to 0.4, leave no file.

## Ledgers that lost debits of 0.1 or 0.2

Those releases sent an envelope before its receipt, so one restore can lose a debit from both copies. A model reviewer of the recorded faults noted that the upgrade can often see such a restore.

The conversion now notes whether 0.1 or 0.2 ran in the open year. If so, and the old records have a recovery in that year or the ledger is being restored at the upgrade, the first session records
a loss of both copies. The entry is not appended by the conversion, whose chain must equal the one that 0.4 built. The cost is one confirmation and new approvals, also where 0.3 made the restore in such a year and lost nothing.

No fix can find the rest. An earlier release that restored a backup with every receipted record appended nothing. Its ledger and the hub's copy equal those of a hospital that
was never restored and never answered that run. Refusing in both would void the approvals of every hospital that upgrades from those releases.

**Tests.** `tests/formats/test_second_upgrade.py`, with an expected failure for the rest, and `test_open_runs_resume_under_their_debits`.
