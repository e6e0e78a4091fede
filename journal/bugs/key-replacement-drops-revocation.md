# A revocation after a power loss was dropped when its data owner replaced her key

Found by an independent model tester of reboots.

**Symptom.** Cut off from the hub after a power loss, a hospital told a data owner that it had revoked a request for good. She replaced
her key. When the link returned, the request ran again.

**Cause.** An unconfirmed ledger only defers a block. The sync stored the hub's revocation list first, and then dropped the blocks of
revoked certificates, although hers had been valid when she made it.

**Fix.** A deferred block is dropped only if the recovered ledger does not list its key, which shows that the removal came first.

**The promise that gives way.** A stolen certificate that is revoked but still listed can block requests while a rebooted or restored hospital
has not yet reached the hub. Nothing but wall clocks orders the block and the revocation, so this history and the one above are the
same to the hospital. A block only restricts, and approval ranks above availability. A hospital that is merely cut off accepts it too.

**Test.** `test_a_deferred_revocation_stands_after_the_replacement_of_its_key`.
