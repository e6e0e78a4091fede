# A debit that was held in a hospital's backup lost its result at a later hub restore

Found by an independent model tester of the operator's procedures.

**Symptom.** A busy hospital was backed up and restored, `group wait` passed, and the hub was restored. 12 of 122 results, which had been read, gave `ConflictError` and stayed charged.

**Cause.** A recovered settlement removed the backup's debit from the outbox without confirming its stored partial, and only recovered debits were marked for the fetch.
A backup's debit whose envelope a recovery discards had the same gap.

**Fix.** Each of these is marked, so its partial is fetched from the hub and the hospital is unhealthy until then. A settlement does not prove a delivery, so the stored copy is not used.
A leader is also unhealthy until the hub has answered for the debits that it held when its session opened.

**Test.** `test_the_partial_of_a_debit_that_is_held_in_the_backup_is_fetched` in `tests/owner/test_repeated_restores.py`. The tester's script now loses 0 of 122.
