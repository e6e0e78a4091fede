# Histories under Burst

Background and method: [Independent checks](independent-checks.md).

The [history checker](fault-checks.md) had only seen 50 to 80 runs a second of one count. Batched holds, queued
computations, admission control and a full escrow allowance all need a burst. So the runner now records the
benchmark's own bursts, with [faults in the middle of each](../docs/fault-testing.md#under-burst). The list below was
derived again from the requirements and the manual, by a model that wrote none of the product. New rules are in bold.

## The promises

| | Promise | Source | Rules |
|--:|---|---|---|
| 1 | Code runs only if its exact hash was integrated after every dataset approved it | Requirements | `runs_follow_integration`, `integration_follows_approval`, `holds_follow_integration`, **`logged_decisions_were_sent`**, **`reported_decisions_are_logged`** |
| 2 | `rejected`, `integrated` and `withdrawn` are final | Requirements | `request_outcome_is_unique`, `request_state_follows_from_decisions` |
| 3 | Saved debits never exceed the budget | Requirements | `debits_stay_within_budget`, **`debits_cost_their_epsilon`** |
| 4 | A debit is saved on a majority before its partial leaves | Requirements | `claims_have_a_saved_debit`, `replicas_agree_on_the_ledger`, under power losses |
| 5 | Each released partial has exactly one debit | Requirements | `one_debit_per_run`, `released_partials_are_charged`, `debits_match_admitted_runs` (now also researcher and parameters) |
| 6 | At most one partial per run and owner; retries return it | Requirements | `one_envelope_per_run`, `released_partial_is_the_stored_one`, **`released_partials_were_sent`** |
| 7 | A result lists exactly its contributors, and is computed only from them | Requirements | `results_list_every_owner`, `result_state_matches_contributors`, `results_combine_only_contributors`, `results_match_hub_verdicts` |
| 8 | A late owner is excluded and not charged; none is dropped silently | Requirements | **`runs_close_at_their_deadline`**, `excluded_owners_are_not_charged`, `exclusions_have_a_cause`, `holds_are_resolved` |
| 9 | A partition delays or refuses, and never wrongly accepts | Requirements | `decisions_have_a_cause`, `acknowledged_writes_are_found`, `run_refusals_have_a_cause` |
| 10 | Status reads reflect all acknowledged decisions | Requirements | `reads_reflect_decisions`, `request_reads_are_monotonic`, `run_reads_are_monotonic`, `budget_reads_are_linearizable`, **`listings_are_current`** |
| 11 | Only noised values leave, at the documented scale, each sample once | Requirements, privacy | `partials_are_within_their_noise` (now also a sample of all 40 statistics, with the mean noise), `partials_are_noised`, **`noise_is_never_reused`** |
| 12 | A rejection or revocation blocks new debits once committed | Guarantees | `no_hold_follows_a_refusal`, `revocation_blocks_later_runs` |
| 13 | A hold is voided only on the hub's refusal, which is final, and its value is never shown | Guarantees | `voids_follow_a_refusal`, `hub_verdicts_are_final`, `settlements_are_final`, `unsettled_values_are_hidden` |
| 14 | Escrow stays within its allowance; a strict partial leaves only after settlement | Guarantees | `escrow_stays_within_allowance`, `strict_envelopes_follow_acceptance` |
| 15 | A run refused with `ConflictError` or `OverloadedError` has no effect | Guarantees, API | `refused_runs_spend_nothing`, `run_count_is_current` |
| 16 | `max_runs` and the caps per request and researcher hold | Guarantees | `max_runs_is_enforced`, **`debits_stay_within_caps`** |
| 17 | An acknowledged change of policy is in force | Guarantees | **`budget_changes_take_effect`**, `budget_reads_are_linearizable` |
| 18 | Every admitted run ends, service resumes after faults, and only documented errors occur | Guarantees, API | `admitted_runs_end`, **`repaired_owners_answer`**, `errors_are_documented`, `ledgers_are_recorded`; no node crashes |
| 19 | A result reads the same each time, and reading it is free | API, privacy | `results_never_change` (now also rows and intervals), `one_debit_per_run` |
| 20 | The ledger is one hash chain, every view of it agrees, and its export verifies | Audit | `ledger_is_hash_chained`, `debit_list_matches_the_ledger`, **`spending_matches_the_ledger`**, **`audit_exports_verify`** |
| 21 | Lost disks within the limit lose nothing; a restored hospital gives back no receipted debit | Guarantees, consensus | All rules under disk losses and `--restores`; `superseded_debits_are_replaced` |
| 22 | With the hub available, an escrow run ends within a second of its deadline | Guarantees | `runs_end_by_their_deadline` in the pause tests. In a soak, **`runs_close_at_their_deadline`** checks the closure. The clients' overruns are only printed, since their cores are saturated too |

No history can show these, so they have [other tests](../docs/guarantees.md#promises): the sensitivity bounds, the zCDP
accountant, forged and replayed documents, revoked certificates, the memory bound, clock jumps and the new year,
membership changes, and a restore of the whole hub. The speed targets belong to the benchmarks.

A second reading, at commit 6140a9f, found all 60 rules in this list, each with a history in `test_checker.py` that breaks
it. These promises were missing from it:

| Promise | Tests in `tests/` |
|---|---|
| A paused hospital stalls no run that does not read it | `faults/test_owner_pauses.py` |
| A group serves with any majority, and replaces a failed leader | `promises/test_failover.py`, `faults/test_leader_faults.py` |
| A profile cannot act in another role or for another hospital | `owner/test_hostile_hub.py` |
| Verification names a changed entry of an export | `audit/test_exports.py` |
| Only a run's researcher can read its partials | `owner/test_envelope.py`. The hub's refusal had no test; `hub/test_run_access.py` now fails without it |

## Decisions

- **Digests, not values.** A partial has up to thousands of values, so the history keeps a digest, and the values of a
  random sample are checked against the snapshots. Their exact values come from the engine, which the SQL tests
  compare with DuckDB.
- **Several recorders and taps.** One process cannot open 500 connections a second and combine their results. There
  is a recorder per two cores and a tap per twelve nodes, all appending whole lines to two files.
- **Open loop, at most four bursts.** Waiting for each burst would leave the network idle during every outage.
- **Outages in bursts with a 3 s deadline.** Random faults alone voided 21 debits in 13,804, because an owner makes no
  hold near a deadline. With these outages it was 922 in 59,887.
- **Only datasets of up to 7 million rows are erased or damaged.** Replicas share their files by hard link, and a
  fetched copy of the largest takes 5 GB. Larger hospitals lose only their log and state.

## The check can fail under Burst

Bugs were put into copies of the product, several to a copy, and soaked for 25 to 60 s with 500-run bursts.

| Bug | Rule | Violations |
|---|---|--:|
| The budget is checked only at proposal | `debits_stay_within_budget` | 619 |
| Caps are checked only at proposal | `debits_stay_within_caps` | 124 |
| A strict envelope travels with its claim | `strict_envelopes_follow_acceptance` | 1,434 |
| Revocation is checked only at proposal | `no_hold_follows_a_refusal` | 0, then 14 |
| A refused debit is kept | `excluded_owners_are_not_charged` | 0, then 6 |
| The log is not synced | `acknowledged_writes_are_found` | 0, then 3,578 |
| Voided escrow is forgotten | `escrow_stays_within_allowance` | Missed in three soaks of at most 25 voids; the simulation catches it |
| Runs close at twice their deadline | `runs_close_at_their_deadline` | 129 |
| A noise sample is reused | `noise_is_never_reused` | 11 |
| An owner reads without a barrier | `budget_reads_are_linearizable` | 24 |

The zeros are from soaks of five bursts or fewer. They led to the outages above, and to an earlier power loss of the
whole network. The second figure is from the soak with those changes. A first rule for the deadline judged late
claims, and had nothing to judge, because owners stop holding before a deadline. It now reads each open run 1 s after it.

## Campaign while the code changed

Ten soaks on successive commits, 26 minutes in all, had no violation, stall or crash. Each burst had 500 runs. All but
the full-size row of 32 cores ran on 8 cores that other work saturated, so many owners missed their deadlines.

| Hospitals, rows | Seconds | Bursts | Debits settled | Voided | Recovered |
|---|--:|--:|--:|--:|--:|
| 8, at most 400,000; four soaks | 675 | 46 | 127,097 | 1,235 | |
| 6 to 12, with whole hospitals restored; three soaks | 510 | 34 | 83,502 | 1,435 | 1,181 |
| 6 of 4 replicas, and a hub of 5 | 200 | 15 | 26,505 | 88 | |
| 40, 1.2 billion | 45 | 2 | 1,824 | 2 | |
| 40, 1.2 billion, on 32 cores of a shared machine | 130 | 11 | 59,605 | 251 | |

In the last row, each burst's final submission came 1.0 to 1.3 s after its start, and the best burst's p99 was 4.3 s, so
the taps and recorders throttle little. It took 2.4 GB of disk, and 31 s from the last repair to the verdict. Admission
control refused 689 of its 5,500 runs, when bursts overlapped behind a fault. One escrow run's result reached its client
1.4 s after its deadline; the rule on closure did not exist yet.

## Review of the changes made meanwhile

| Change | Verdict |
|---|---|
| The simulation accepts that a recovery undoes a delayed change of a budget | Right: only a change without a receipt, so never an acknowledged one, which another checker covers |
| Its check of lost envelopes skips those of another accountant | An exception that the guarantees did not state. They now do |
| That check forgets the envelopes of a restore that a second restore follows before any recovery | A gap in the check, since closed: it keeps them. 1,500 seeds passed, and 200 of them had 29 such restores |
| Followers apply debits late | Safe, because a read completes only at its read index. The simulation did not run that code, and now does: 35,616 deferrals in 160 seeds, without a failure |
| The search for deliberate release bugs runs in parallel | As strict: the same seeds, order, patterns and assertions |
| Three deployment tests poll a replica that has no name yet | As strict: a missing row cannot satisfy the condition |
| The noise tests compare magnitudes, and number the samples | Stricter. The false-alarm rate for duplicates is now about 5e-6, where the docstring says 3e-6 |
| `src/` from a292cf8 to 6140a9f | The release rule has only a rename. `NodeProcess.get_pid` waited without a timeout while the pid file was locked and empty, so it would hang on a starting process that is stopped just then. Found by reading; it now gives up after 30 s |

## The final soak

Commit 95b44d3, with 40 hospitals and 1.2 billion rows on 32 cores of a shared machine. The whole test suite ran beside
seed 201, and the soak with restores beside seed 205. It ran once, and had **no violation, stall or crash**.

```
.venv/bin/python -m tests.faults soak --bursts --data-directory DATA --seconds 360 --seed 201 --seed-count 5
```

| Seeds 201 to 205 | Total |
|---|---|
| Minutes | 30 under faults, 40 in all |
| Bursts of 500 runs | 161: 156 with a fault while open, and the 5 final ones |
| Runs in bursts | 80,500: 77,342 with a fault while open; 290 refused, all in seed 201 |
| Results, with the steady load | 89,317: 47,328 complete, 40,697 incomplete, 1,292 failed |
| Debits | 1,010,661 settled, 9,664 voided; 53,290 were strict |
| Claims | 1,095,583, of which 23,265 were repeats |
| Exclusions | 103,785 for the deadline, 16,328 for the budget, 3,436 revoked, 1,350 for a cap |
| Requests | 816 integrated, 269 rejected, 259 withdrawn |
| Partials compared with exact values | 29,966, with a mean noise of 0.999 to 1.001 scales per seed |
| Ledger exports verified | 200 |
| Latest result past a deadline | 1.5, 0.3, 0.4, 0.8 and 1.0 s by seed, of 3,156 escrow runs that excluded a late owner while the hub had no fault. The deadline is counted from when a client first saw the run admitted |
| A burst's p99 wait | 2.5 to 88.0 s; the median was 31.6 s in seed 201, and 7.7 to 12.6 s in the others |

The 1.5 s is past the promised second, but it was measured at a client, at a load average above 100. The rule judges
the hub: no read that began a second after a deadline found its run open.

The fault counts overlap: an outage is also a pause, cut or power loss, and a disk error or loss includes a kill.

| Faults | Count |
|---|---|
| Processes | 374 kills, 81 shutdowns, 110 pauses, 76 kills of a node's workers |
| Links | 178 cuts in both directions, 144 in one |
| Power | 137 losses, 10 of them of the whole network |
| Outages of a whole hospital | 123 |
| Failing disks | 146 slow, 42 full, 38 with a failed fsync |
| Lost disks | 18 damaged, 29 erased, 27 restored from a backup |

A second soak of that commit restored whole hospitals, on 8 cores. It also ran once, without a violation, stall or crash.

```
.venv/bin/python -m tests.faults soak --bursts --restores --hospitals 8 --rows 2e5 --seconds 120 --seed 206
```

It had 13 bursts and 7 restores, with 42,813 debits settled, 442 voided and 1,195 recovered. There were 50 exclusions as
`lost`, the case that the guarantees of that time documented as staying charged.

An earlier soak, at 6140a9f with seeds 101 to 105, had no violation, stall or crash either: 168 bursts, 1,060,735
settled and 9,734 voided debits, and no result more than 0.9 s past its deadline.

## A third reading of the promises

At 95b44d3 the 60 rules, the release rule and the noise are unchanged since 6140a9f, and every rule and test file that the
manual names exists. No promise was found that the code contradicts. These are new, or rest on new code:

| Promise | Tests in `tests/` |
|---|---|
| Reads stay linearizable although a hub follower without a subscriber applies late | The rules on reads; `simulation/test_consensus_scenarios.py` |
| Such a follower refuses a revoked certificate once its publication returns | `hub/test_skipped_work.py` |
| A late answer in a batch of reports does not overtake its run's closure | `hub/test_report_batches.py` |
| A submission is signed with its connection's certificate, and a key of small order verifies nothing | `promises/test_bad_input.py`, `transport/test_rpc.py` |
| The waits for batches are bounded | `hub/test_admission_batching.py`, `hub/test_report_batches.py`, `owner/test_pull_pause.py`, `owner/test_dispatcher.py`, `owner/test_hold_delay.py` |
| A restarted replica is healthy only after it has applied the log | `faults/test_restart_health.py` |
| No child outlives its replica or keeps its locks | `node/test_child_processes.py` |
| A crashed template is replaced | The soak, whose kills of workers include it |
| An idle process returns its free pages | `node/test_allocator.py`, `node/test_idle_memory.py` |
| A run does not depend on the others of its batch | `engine/test_engine_batches.py` |
| A command's child process changes no result | `aggregator/test_combiner.py` |
| The exit codes 130 and 143, and 1 after a closed stdout | None |

The form of a stored array and the order of patients now depend on other patients' data. If either changed a patient's
contribution, the sensitivity would be wrong, and `privacy/test_neighbours.py` has only 5,000 rows in one segment. So
400,000 rows and its adversarial patient were also split by patient into five snapshots, whose forms differed. For the 65
statistics of `examples/` and `benchmarks/engine_requests/`, the parts added up to exactly the whole.

## The soaks' faults in release 0.6

`--hospitals 8 --rows 2e5`, without a data directory, suits 8 cores. `--restores` also restores one whole hospital
from backups in each burst, each at most once.

| Bursts | What happens within 2.5 s of their start |
|---|---|
| Each | A random fault in up to a sixth of the hospitals, and in about 6 of 10 bursts in the hub |
| Every 2nd | A hospital revokes one of the burst's statistics, which is then approved again as a new request |
| Every 5th | The deadline is 3 s, and hospitals are out for 2 to 6 s, so holds are voided |
| Every 7th | A hospital is paused, powered off or cut off for 26 to 36 s, around the deadline of 30 s |
| Every 15th | The whole network loses power |

Budgets are raised between bursts. The second largest hospital gets only four fifths of what a burst asks for, one
has caps, and three have an escrow window that a burst fills. At the end, every owner must answer a burst
without faults. Then a sample of each ledger's partials is compared with exact values, and each ledger is exported and
verified.

### Under Mixed

`--mixed` has the faults of `--bursts` and the traffic of the benchmark's Mixed. Each burst also pauses workers of one hospital's
leader, and every fifth erases or damages one hub node's blob store. `--requests` sets how many are integrated first.

```
.venv/bin/python -m tests.faults soak --mixed --hospitals 8 --rows 2e5 --requests 1000 --seconds 360
```

Budgets and allowances keep their defaults until the last burst, which has no faults. One burst of the benchmark would exhaust
them, so epsilons start small and grow. The busiest dataset is asked for 1.5 budgets, the first within four fifths of the soak.

### Blob stores

This soak tears, truncates and erases the hub's blobs under load, kills its gateways, and fails its disks. It then restores the
hub from one voter's backup, and compares every result. Its arguments are a new directory, a seed and the seconds.

```
.venv/bin/python -m tests.faults.blob_soak blob-soak 1 60
```

### Membership changes

`tests/faults/test_membership_changes.py` replaces a running or dead machine of the hub and of a hospital under load. Machines fail at a random moment of
each change, and the group then loses power and as many disks as it may. Last, the new replica's snapshot is damaged while it runs.

### Changed nodes

With `PYTHONPATH=$PWD/tests/faults/patches`, the nodes of any soak read these variables:

| Variable | Effect |
|---|---|
| `FAULTS_BUG="charging a late owner"` | Injects a bug of `patches/sitecustomize.py`, to show that the soak can fail |
| `FAULTS_CLOCK_OFFSET_SECONDS=600` | Shifts the wall clock. A test sets it for single nodes, through `clock_offsets`. |
| `FAULTS_SMALL_LOGS=1` | Checkpoints and compacts every 32 KiB and archives every 10 runs, so that lagging replicas install snapshots. SQLite caches 10 pages, so that queries read and write files. |
