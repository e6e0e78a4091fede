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
| The wait of 3 s before a restore of the hub | The tests wait until the closure is in the log of each contributor's replicas, and restore at once. Simulated time holds that to 1 s. |
| Refusals within 8 s | The first call may start in the hub's sync window of 5 s, and keeps that allowance. The same call must then be refused within the earlier 3 s. |
| A run beside a hospital that is absent after a restore | The test had gained a removal. It also requires the refusal before that. |
| A revocation with a stolen certificate before a sync | It stands, by design, if the hospital cannot know of the theft. A new test requires its refusal if the hospital knows. |
| The removals after the authority's confirmation | The test had gained a publication of the revocation list, and passes without it. |
| A recomputed partial with another value | Its deliberate bug disables two guards. A new test disables only the first, so that the commitment must stop the value. |
| Rare paths of the other four campaigns | Within the earlier 200 and 80 seeds, and within 30 and 24 for upgrades and reuse, unless the test lists a higher limit for the path. Seven paths that at most 2% of seeds reached have scripted histories instead. |
| Rare paths of the delayed calls | Within 120 seeds, not 1,000 |

These stay as they are:

- **Higher seed limits for 42 rare paths.** Between 2 and 22% of seeds reach each. The earlier limit of 80 seeds would miss a path of 3% after one in eleven changes
  of the product, so each has a limit in which about 12 seeds or more are expected to reach it.
- **A declined run that needs its client's copy.** That is the second exception in `docs/guarantees.md`, and `tests/hub/test_restore_limits.py` has its expected failure.

Strict release is gone, so the tests of its bugs have counterparts for reserved debits. `tests/simulation/test_reserved_debits.py` restores a hospital after a
removal has refunded or reserved a debit, and pauses one just after its envelope. `tests/owner/test_charges.py` lowers a budget under a reserve after the move to zCDP.

## An independent check

A model that wrote none of these changes compared each with what it replaced, by reading unless a row says otherwise.

| Change | Verdict |
|---|---|
| The fifteen tests of the audit | Eleven have their earlier limit, workload or a narrower excuse. The other four are below. |
| The declined run that needs its client's copy | Not restored. The product cannot meet the earlier test, which remains as an expected failure. |
| Seed limits of rare paths | Partly restored. The listed paths keep a higher limit, since the earlier one fails by chance. |
| The least of 2 scan times | Replaced by the median of 20 first scans, which sees the cost that the least of 20 hid. |
| `DiscardRecords` in the fuzzer | Its bytes are still not mutated. Only signed receipts and the hospital's own code build them. The other two commands are mutated. |
| The limit of 3 s for a closure | Stricter than the sleep of 3 s: every replica of each contributor must have the closure by then, and the restore follows at once. |
| 300 s for the rounds in `test_fits.py` | As strict, since `test_fit_deadline.py` fits the slowest model within the default deadline, and runs alone. |
| Submission times in `test_debit_queue.py` | The assertions are the same. The tests no longer cover holds of one researcher that arrive in reverse order less than 1 s apart, which the serial delay reorders by design. No document promises that order. |
| `test_majority_resumption.py` | Stricter. The removed lines tested a resumption without every voter, and accepted the loss of a commit. The new ones forbid both. |
| `test_early_debits.py` | As strict. A restore with an import now declines by design. The two deliberate bugs also disable that guard, and disabling it alone causes no second value, as a run showed. |
| [Unreachable receipts, the threshold secret and replaced founders](scenarios-depend-on-drawn-policy.md) | As strict. Each establishes a precondition, and keeps its assertions. |
| A returned closure | Weaker: under zCDP it accepted any positive reserve. It now sets the basic accountant, and requires the run's epsilon again. |

## A second independent check

Another model, which wrote none of them, read every change of an existing test from 0e40c78b to ffda466f. No existing test was marked as an expected failure.

| Change | Verdict |
|---|---|
| The refusal of an import whose earlier row counts are unknown had lost its test. | Repaired. The new test fails if that refusal is disabled, as a run showed. |
| The checker's excuse for a lost key was wider than the docs. | Repaired. The new history fails without the condition on a kept debit, as a run showed. |
| An outage had become failing read barriers, in place of clients that do not call. | Partly repaired. The client now [protects a waiting call](client-outage-reorders-reservations.md), which a cluster test checks. The hub alone no longer keeps that order, and a new call has an expected failure. |
| `test_a_restored_hub_keeps_an_outcome_although_b_reconnects_first` accepts a refusal or the right outcome. | Weaker, since it no longer requires the refusal if the outcome was not stored. `test_the_veto_of_a_rejection_shows_the_outcome_only_if_that_was_stored` now requires each answer under its condition. |
| A valid life table's date moved from 2029 to 2030. | Right, since the schema allows dates in 2030. The earlier date had no case, and is now among the refused tables. |
| The refusal of a life table is matched by other words, and `limited_keys` has pairs. | As strict. Three tests also require the SQL that the refusal names. |
| `upper(diagnosis_code)` under a key's name is expected to be refused. | Right, since accepting it gave a wrong count. `sex` covers the accepted case. |
| The hub's request for a reservation is a `ConflictError`. | Stricter. The refusal must be final, and a delayed copy stays refused. The expected failure fails as before. |
| Snapshot damage is written only to `age`. | As strict for new snapshots, which have no tree. This test no longer damages a tree. |
| Stored releases need trees only before importer 5, and the test of tree chunks writes the earlier forms. | As strict for 0.1 to 0.4 |
| A publication after a restore from a backup of 0.1 passes `allow_shrink`. | As strict. It is a documented step, and another test requires the refusal without it. |
| Two deliberate bugs also disable the returned outcome, and one passes keyword arguments. | As strict. They require the same violations. |
| The console's tests | Stricter. One moves the two hospitals to zCDP in turn, and keeps its assertion. |

## A third independent check

A model that wrote none of them read the changes from ffda466f to 5a0ec5e1, and another those after it.

| Change | Verdict |
|---|---|
| The changes up to 55ee2779, the `serial` marks, the timeouts of six tests that only compute, and the padded run's repetition | As strict |
| The expected failures that now pass, and the life table that moved from the valid to the refused ones | As strict. The test of a complete upload is stricter. The repeated plain run's shorter wait still finds a check that does not wait, as two runs showed. |
| [A deadline of 1,800 s in the crash test](zero-allowance-tests-need-a-fast-disk.md) | Weaker: a build with 0.4 s per blob write passed it. Repaired, with its 120 s and 400 runs on a disk of a known speed. |
| A limit of 50 open runs on the load, at an allowance of 0 | Weaker, since later faults seldom reached admission control. Partly repaired: only 50 refused runs now limit the load, so admission stays saturated. The backlog of retries is smaller than before. |
| A [pause](tests-that-depend-on-speed.md) that counted from the hub's reply | Weaker, since it excused a stalled admission. Repaired: only the test's own lateness extends it. |
| pytest's timeout of 1,800 s for the power-loss test, in place of 600 s | It bounds the whole duration less. Each run's deadline and every assertion are unchanged. |
