# Tests that had been loosened

**Found by** an independent model audit, which compared the tests of 0.3 and 0.4.

**Cause.** Each change made a test pass beside a redesign, and none was checked against the earlier form.

| Test | Now |
|---|---|
| Forty statistics, a sort's estimate, the estimate of a deviation | The earlier 20 trials, 0.001 s and 0.33 s |
| A linear plan with a patient of 100,000 rows, which adds 0.5 ms | Tested again, with the estimate of a schema without a row limit |
| A scan that lacks memory | It may fail only with an error of memory or of an import, not with any exception. |
| The least of 20 scan times, which hid a first scan's cost | Every scan is the first of a newly opened snapshot. The earlier least of 2 failed in 4 of 5 cases at least once in 60 trials. |
| A hospital that approves and then rejects before a restore | Tested again. Its rejection now stays pending without the other hospital, and then acts as a revocation. |
| Results read from one pinned generation | A run with one closure is also read without a generation. |
| The simulator's reserve, which counted as spent after any fault of the hub | Only after an epoch |
| The simulator's settled debit without a closure | Only if the hub had accepted its partial. Such a partial may have been read, so it must stay charged. |
| The simulator's lapsed data owner | Only at a hospital that has logged a loss |
| The fuzzers' recovery commands | `MergeNetworkRecords` is mutated. Returned results are mutated before the gateway's own verification. `DiscardRecords` gets any part of the chain, whose bytes a receipt's signature protects. |
| Rare paths of the delayed calls | Within 120 seeds, not 1,000 |

These stay as they are:

- **Rare paths of the other campaigns.** The rarest are reached by 2 of 240 and by 4 of 300 seeds. The earlier limits of 80 and 200 seeds passed by luck, and would
  fail for about half and a sixth of all changes of the product.
- **Refusals within 8 s.** Calls wait for the hub's sync window of 5 s.
- **A declined run that needs its client's copy, and the wait of 3 s for a hospital's copy of a closure.** Both are the second exception in `docs/guarantees.md`, and
  `tests/hub/test_restore_limits.py` has their expected failures. No call shows when a hospital has stored a closure.
