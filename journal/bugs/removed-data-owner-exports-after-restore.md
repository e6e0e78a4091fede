# After a restore, a removed data owner could export the ledger

Found by an independent model tester of the operator's tools.

**Symptom.** With the hub unreachable, a data owner whose removal the backup lacked exported every released value, and revoked a request.

**Cause.** Only budget reads waited for the comparison with the hub's receipts. Those that waited did not check the caller again.

**Fix.** Exports wait too, and every such read checks the listing and the certificate after its wait. So after a power loss
an export needs the hub.

Her revocation takes effect at first, since the hospital cannot tell her from a listed data owner after a power loss. The recovery that
unlists her annuls it, with a ledger entry that the audit checks, before any receipt carries it. A colleague's equal decision adds no record
of its own, so it marks the block as confirmed, and that block stands.

**Tests.** `test_a_removed_data_owner_reads_nothing_after_a_restore` in `tests/simulation/test_hospital_scenarios.py`, and
`test_a_removed_data_owner_revokes_nothing_before_the_recovery` in `tests/owner/test_repeated_restores.py`.
