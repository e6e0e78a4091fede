# A client with a full disk forgot an admission, and its key gave a second partial

**Found by** an independent model tester of the fixes to the hub.

**Symptom.** A researcher read a result while her result directory was full. After a double loss, the same key gave another partial.

**Cause.** The client deleted its [record of the admission](second-partial-after-double-loss.md) whether or not it had stored the result. A power loss that tears the result's file did the same.

**Fix.** The record of an admission is never deleted.

**Cost.** The result directory keeps a second, nearly always empty file for each run.

**Test.** `test_admission_stays_known_once_the_copy_of_a_result_is_lost` in `tests/cli/test_run_recovery.py`.
