# Envelopes waited for the hub's batch period at an allowance of 0

**Found by** a trace of each debit, after [a fault test had failed in CI](zero-allowance-tests-need-a-fast-disk.md).

**Symptom.** The longer the queue of a hospital with `escrow_allowance` 0, the slower it drained while the hub's machine was busy.

**Cause.** The batch period grows with the open runs, and a report can wait for it twice, at the gateway and at the replica. A report is urgent, and waits a fifth as long, if its budgets show more held than the escrow window.
But a report has a budget only after a new debit. Under a window of 0 that is the receipt's report, and never the envelope's.

**Fix.** A report is also urgent if its load shows a queue of such debits. These are the simulated milliseconds per debit for a queue of 400 runs, at a hub without idle cores:

| Sync | Before | After |
|---|---|---|
| 2 ms | 56 | 38 |
| 10 ms | 89 | 75 |
| 50 ms | 325 | 322 |

**Cost.** While such a hospital has a queue, a busy hub makes more batches for it, up to one for each of its reports.

**Test.** `test_an_allowance_of_zero_delivers_its_queue_in_time_after_a_crash` in `tests/simulation/test_escrow_reserve.py` allows 9 s for 60 runs at the longest period. They took 13.4 s before, and take 6.0 s.
