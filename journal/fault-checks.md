# Checking the promises on real processes

## Problem

A fault test that only waits for the cluster to come back says little. A stale read, a second envelope or a late
debit leaves every process healthy. So each test records a history, and one checker judges all of them. The
checker was written from the specification, the client and the wire protocol, before its author read the hub,
the owner or the consensus code. Two rules changed afterwards, both for findings below.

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

**One statistic.** Every run counts patients from an age upward, so each partial is compared with a count that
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

## Not covered on real processes

Clock jumps, the new year, duplicated or reordered messages, the zCDP accountant, membership changes under this
load, and a hub that loses more disks than the fault model allows.
