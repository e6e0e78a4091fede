# Checking the promises on real processes

## Problem

A fault test that only waits for the cluster to come back says little. A stale read, a second envelope or a late
debit leaves every process healthy. So each test records a history, and one checker judges all of them. The
checker was written from the specification, the client and the wire protocol, before its author read the hub,
the owner or the consensus code. Later changes to its rules are under Findings and Independent review.

## Rules

[The guarantees](../docs/guarantees.md#promises) map each promise to its rules and tests. These are the first 48 rules;
[the check under Burst](histories-under-burst.md) added twelve.

| Module | Rules |
|---|---|
| `governance.py` (13) | `request_outcome_is_unique`, `request_reads_are_monotonic`, `request_state_follows_from_decisions`, `decisions_have_a_cause`, `reads_reflect_decisions`, `max_runs_is_enforced`, `run_count_is_current`, `runs_follow_integration`, `run_refusals_have_a_cause`, `integration_follows_approval`, `holds_follow_integration`, `no_hold_follows_a_refusal`, `revocation_blocks_later_runs` |
| `runs.py` (12) | `errors_are_documented`, `acknowledged_writes_are_found`, `run_reads_are_monotonic`, `admitted_runs_end`, `results_never_change`, `results_list_every_owner`, `result_state_matches_contributors`, `results_combine_only_contributors`, `exclusions_have_a_cause`, `partials_are_within_their_noise`, `partials_are_noised`, `runs_end_by_their_deadline` |
| `releases.py` (15) | `one_debit_per_run`, `debits_match_admitted_runs`, `refused_runs_spend_nothing`, `holds_are_resolved`, `superseded_debits_are_replaced`, `ledgers_are_recorded`, `excluded_owners_are_not_charged`, `released_partials_are_charged`, `released_partial_is_the_stored_one`, `one_envelope_per_run`, `claims_have_a_saved_debit`, `strict_envelopes_follow_acceptance`, `hub_verdicts_are_final`, `results_match_hub_verdicts`, `voids_follow_a_refusal` |
| `budgets.py` (8) | `ledger_is_hash_chained`, `replicas_agree_on_the_ledger`, `settlements_are_final`, `debit_list_matches_the_ledger`, `unsettled_values_are_hidden`, `debits_stay_within_budget`, `escrow_stays_within_allowance`, `budget_reads_are_linearizable` |

## Decisions

**No general linearizability search.** Every object has more structure than a register.

- Requests and runs only move up a partial order. Their reads are checked by requiring that all views form one
  chain that agrees with real time, that no view shows a write before it was sent, and that none misses an
  acknowledged write.
- A budget also moves down, but the final ledger is the order of its writes. Each read must equal the state at
  one ledger position. Giving each read, in order of invocation, the least position that real time allows is
  exact and takes O(n log n). Claims on the tap and results at clients raise that least position.

**One CONNECT proxy is both tap and partition.** Nodes already support a proxy, so the product needs no test
hook. The proxy decrypts hub connections with the test cluster's keys, because a client never sees an envelope
that the hub refused. A cut holds bytes back and delivers them later, which also produces the late messages of
a deposed leader. Clients bypass it, so they keep reading from an isolated replica.

**Power loss by an undo log.** SIGKILL keeps the page cache, so it cannot notice a missing fsync. A preloaded
library saves the bytes that each write replaces until the file is synced, and the test rolls them back. It
needs no privileges. It treats renames and writes through mmap as durable, and only drops a suffix of a file's
writes; `tests/consensus/` and `tests/simulation/` cover torn and reordered writes.

**Faults are triggered by the tap.** A crash follows the first claim that the tap sees, with slow fsyncs to
widen the window, and the test asserts that the rare path was reached, such as a repeated claim.

**One statistic.** Every run of the steady load counts patients from an age upward, so each partial is compared with a count that
is computed without the engine. Two noisings of one run often give the same integer, so partials are identified
by their salted commitment.

## The checks can fail

`test_checker.py` has at least one bad history per rule, and fails if a rule has none. Seven bugs were also put
into copies of the product, once, and each was caught by a 45 s soak at seed 1:

| Bug | Main rule | Violations of it |
|---|---|--:|
| The hub reads without a barrier | `acknowledged_writes_are_found` | 91 |
| An owner reads without a barrier | `budget_reads_are_linearizable` | 93 |
| The log is not synced | `acknowledged_writes_are_found` | 492 |
| The budget is checked only at proposal | `debits_stay_within_budget` | 184 |
| A refused debit is kept | `excluded_owners_are_not_charged` | 43 |
| A strict envelope travels with its claim | `strict_envelopes_follow_acceptance` | 534 |
| A late rejection overturns an integration | `request_outcome_is_unique` | 27 |

At first the two stale-read bugs crashed the workload, which hid the report. It now records a wrong refusal and
continues.

## Findings

| Finding | Found by | Fix |
|---|---|---|
| A strict run stayed `delivering` forever if its hospital was restored from a backup between acceptance and delivery | `test_a_hospital_is_restored_with_claims_in_flight` | The run ends and lists the hospital as `lost`. The debit stays, since the envelope may have left. The checker allows this one charged exclusion, and only for a recovered strict debit. |
| A run was refused because its request was pending, and then ran and spent budget. The client had hedged the call, and the first copy applied after integration. | A 10-minute soak: 6 debits among 41,000 submissions. Eight 90 s soaks had missed it. | No refusal that time can reverse follows a sent copy. It has its own rule and a deterministic test, and `run_count` may no longer include refused runs. |
| A node behind a proxy crashed at start, when two threads imported `http.client` at once | The logs of that soak: 1 of 591 starts | The import was changed. The soak had restarted the node without noticing, so any crash that no injected disk error explains now fails a test. |

That crash check first read only the first line of a traceback, and so blamed a node that had started on a full
disk. It now reads the whole traceback, and has a test.

A wrong guess: gaps of 18 s and 29 s after a restart looked like a stall. The tap showed a steady trickle of
claims. The workers run at low priority, and the machine's load average was 180.

## Campaign

Both sets ran for 30 minutes in all, with groups of 3, 4 and 5.

| | Before the last two fixes | After them |
|---|--:|--:|
| Soaks | 11 | 6, including every seed that had failed |
| Client operations | 476,007 | 497,917 |
| Runs | 54,870 | 58,032 |
| Requests, nearly all with a race | 7,518 | 7,702 |
| Debits settled, and voided | 72,765 and 2,381 | 86,081 and 1,569 |
| Node starts | 1,927 | 1,968 |
| Power losses | 287 | 281 |
| Link cuts | 491 | 446 |
| Old, empty or damaged disks and datasets | 167 | 145 |
| Soaks with a violation | 3, all the refused run | 0 |

The full-size pause (40 hospitals, 500 runs of 12, 3 minutes) passed before and after those fixes. In the first,
412 runs excluded the paused hospital, and 65 of 154 excluded the one that resumed at the deadline. Neither was
charged for them. The last result came 0.2 s after its deadline, counted from the acknowledgment of the
submission as the rule does, and 1.3 s counted from its invocation, on a machine at a load average near 80.

After the last fix (f8a6a05), four soaks of 8 minutes with groups of 3, 4 and 5 had no violation in 98,489 run
submissions and 2,460 node starts. Nine more, 93 minutes in all, had none on the two preceding commits. Their load is
50 to 60 runs a second on small data, not Burst's.

## A history from 124 machines

`load` ran for 170 s against 12 datasets of a deployment on 124 machines, at 80 runs a second. The faults were
clock offsets of +90 s in the hub and -200 s in a hospital, a disk capped at 40 IOPS, one two-way and three one-way
partitions, a power loss of the whole hub and then of all 120 hospital nodes, and a destroyed and replaced machine.
The checker found no violation.

| | Count |
|---|--:|
| Client operations, and those with an unknown outcome | 114,847 and 2,158 |
| Requests integrated, rejected and withdrawn | 675, 578 and 419 |
| Runs complete, incomplete and without a contributor | 11,822, 1,673 and 6 |
| Exclusions for the deadline, and for a revocation | 412 and 1,346 |
| Debits settled, and voided | 103,306 and 34 |

This history has client calls and final ledgers only. Without a tap, the rules about claims, envelopes and hub
verdicts had nothing to check. Partials were compared with their repetitions, not with exact counts, and results
were not held to their deadlines. No debit was strict or recovered, and the history does not record the faults.

Checking it first took 85 s, because the chain condition compared all pairs of distinct views of a request. It now
uses binary insertion and prefix maxima, and the check takes 14 s (CPU time on a shared machine), with the same
output. A test compares the two methods on 5,000 random histories.

## Independent review

Three changes to checkers were made together with changes to the system, so they were reviewed separately.

| Change | Verdict | Correction |
|---|---|---|
| `lost` is a charged exclusion | Right: the envelope may have left, so a refund could exceed the budget. It requires a restore during the run and a recovered strict debit. | No test covered the limits of the exemption. One valid and four bad histories now do. |
| The crash check reads whole tracebacks | Weaker than before: the text of a disk error in a source line, or in the log record after a truncated traceback, excused any crash. Uncaught exception groups were never seen. | Only the exception's own line can excuse it, and exception groups count. |
| The simulation's model replays a supersession | No assertion was removed, but any debit passed as the replacement. | The replacement must be the recovered, receipted debit, and the superseded value must not have been sent. Only about 1 seed in 8,000 reaches these assertions. |

The history checker ignored supersessions, and would have reported a correct one as a second debit. It now replays
them, under the rule `superseded_debits_are_replaced`.

**The supersession fixed only one case of its kind.** A backup's uncommitted hold can also belong to a run that no
receipt carries, after the lost history spent the same budget on other runs. Recovery still sent its claim, and if
the run was open, the debits exceeded the budget. Review found this, and
`test_restored_debit_without_a_receipt_is_not_released_beyond_the_budget` reproduces it on the state machine. No
simulation seed has shown it. Recovery now discards the partial of such a debit, so it declines its run and is voided.

An experimental fault that restores an isolated leader's uncommitted entries reached 55 supersessions in 300 seeds,
with no violation. It is not in the campaign yet: a later seed raised an `AttributeError`, with and without that fix,
which was a permitted overload refusal that the simulated user did not expect.

## Not covered on real processes

Clock jumps, the new year, duplicated or reordered messages, the zCDP accountant, a supersession, membership changes
under this load, and a hub that loses more disks than the fault model allows.

## Overlapping syncs in the disk injector

A power cut sometimes found an undo log without its link. The guess was a kill between the creation of the two, but their order
was already safe. Two syncs of one file overlapped: the first deleted the log, and the second created another for its marker. That
marker could also hide later unsynced writes from the power cut. A sync now keeps open the log that it covers.

## What the runner checks in release 0.6

After a power loss or the loss of a disk, the runner polls the affected groups. It records when all replicas of a group are active again, and when
each hospital has synced with the hub. A run may be interrupted only between the loss of a majority of the hub's replicas and that recovery.
A debit or decision may be missing only if no sync separates a restore of the hub from one of its hospital. Claims and reads that follow the next sync have no such excuse.
Every budget read must show the `reserved` and `unresolved` amounts of one ledger position, and a partial that the hub has accepted or shown must not count as `reserved`.
In a test that holds runs to their deadline, a separate process records when each closure arrives, since the recorder also decrypts every researcher's results.

The recorder's clients keep no copies of results, so that they show what the hub has. In a soak that restores the hub they do keep
them, and each result is read again from the hub alone at the end.
