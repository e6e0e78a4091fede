# After a power loss, a hospital gave up receipted records for a longer backup of the hub

Found by seed 61 of the simulation of hub losses, after a further call in each approval had changed every seed's history.

**Symptom.** A hospital had started a new ledger after a loss of both copies. Later the hub was restored from a backup of the earlier ledger, and the
hospital lost power. It replaced its own receipted records with the backup's, although none of its disks had lost anything.

**Cause.** Of two branches that both have receipts, the longer one won. The hospital did stop for a confirmation, and kept its debits and blocks, but
lost its later policies, listings and imports.

**Fix.** A ledger that has only rebooted now wins against a hub that is known to be restored. If that reboot was really a rollback to images, both
copies have lost records, and the debits and blocks of the hub's branch are repeated as before.

**Test.** `test_a_power_loss_gives_up_no_receipted_record_for_a_longer_backup`.
