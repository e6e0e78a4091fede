# After a restore, a removed data owner could export the ledger

Found by an independent model tester of the operator's tools.

**Symptom.** With the hub unreachable, a data owner whose removal the backup lacked exported every released value, and revoked a request.

**Cause.** Only budget reads waited for the comparison with the hub's receipts. Those that waited did not check the caller again.

**Fix.** Exports wait too, and every such read checks the listing and the certificate after its wait. So after a power loss
an export needs the hub.

**Not fixed.** Her revocation stands. Before the hub answers, the hospital cannot tell her from a listed data owner after a power loss,
whose revocation must stop the first queued run. Undoing it afterwards would need a ledger entry that lifts a block, and no block is
ever lifted. It releases nothing.

**Tests.** `test_a_removed_data_owner_reads_nothing_after_a_restore` in `tests/simulation/test_hospital_scenarios.py`, and the expected
failure `test_a_removed_data_owner_revokes_nothing_before_the_recovery` in `tests/owner/test_repeated_restores.py`.
