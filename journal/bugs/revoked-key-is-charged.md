# Queued runs of a revoked key were computed and charged

Found by an independent model tester of the operator's tools: 10 runs spent a whole budget after their researcher's key was revoked.

**Cause.** A hold compared only the serial number of the run's signer with the revocation list.

**Fix.** A candidate carries the signer's identity. Holds, changes and decisions all use the list's own test, which also covers keys, members and groups.

**Test.** `test_a_revoked_key_or_group_makes_no_debit_and_no_change` in `tests/owner/test_revoked_changes.py`.
