# A hospital's restore forgot the year's timing evidence

Recorded as a known issue. An independent model reviewer rejected the argument that it was unavoidable.

**Symptom.** After a restore, the bound on what answer times reveal applied a second time in the same year.

**Cause.** The accounts were in the replicated state but not in the ledger, and only the ledger has a copy at the hub.

**Wrong guess.** That no entry may follow from a patient even through noised times. An account's total is computed from padded times alone, and the
bound already assumes an observer who sees every one of them. So the total tells the hub nothing that is not counted.

**Fix.** Each rise of an account is an `EvidenceEntry`. It shares the commit of the next hold or decline, and so is receipted before or with that answer.

**Rejected.** An encrypted total in the hourly `ClockEntry`, since one burst can spend a pool within an hour. Counting a fixed share as spent after a
restore, since the lost history may have spent everything.

**Cost.** Three small ledger records for each overrun. A loss of both copies still loses the evidence, with the debits.

**Test.** `test_restored_hospital_recovers_the_timing_evidence_that_its_backup_lacks`.
