# The size of the hospital's code

## Problem

`owner/` and `node/` were to end smaller than in 0.1, with 5,167 lines. They had grown to 6,407. **The goal is missed.**

| Lines | 0.1, by the file's job | bdc28d6 | Now |
|---|--:|--:|--:|
| `node/` | 1,006 | 654 | 722 |
| `owner/compute/` | 1,301 | 1,508 | 1,426 |
| `owner/state/` | 1,362 | 1,865 | 1,580 |
| `owner/leader/` | 725 | 1,391 | 1,174 |
| The rest of `owner/` | 773 | 989 | 897 |
| Total | 5,167 | 6,407 | 5,799 |

## What was simplified

- Holds and settlements had a queue, a timer and callbacks each. One coroutine now commits both.
- Tables that are dicts replaced the write-through outbox and most one-row SQL. The helper added 75 lines to `node/`.
- The set of debits without a partial is derived instead of stored. Two commands at the start of a session became one.
- A receipt is built into its report, and one class sends reports, where three types and the session had shared the job.
- Reads wait through the replica's subscription instead of polling with barriers.

Only the gauge and the histogram, 38 lines, moved elsewhere, to the other metric types. The 40 lines of `query/plan_files.py` are new.

A second reading of both packages removed only about 40 more lines, and moved none:

- The children's template stops them and reloads their certificate, by SIGHUP. The hub and the owner each had a message and a list of tasks for that.
- The supervisor authorizes each task, which its two callers had done separately.
- The waiters of a key share one future, and a lock replaced the queue of integrations to prefetch.

## What 0.1 did not have

These are estimates from reading the code, since the features share functions.

| Required since 0.1 | Lines, about |
|---|--:|
| Envelopes leave only on fresh evidence, and unsent ones are refunded | 240 |
| Repeatable noise: the secret, inputs ids, earlier runs, recomputed partials | 170 |
| Outcomes, declines and verdicts for a restored hub | 110 |
| Pipelined pulls and reports | 90 |
| Budgets that are unknown after a restore, allowance warnings, the move to zCDP | 110 |
| Stored slots | 50 |

Padding and hedging are in `owner/compute/`, and deleting the allocator and the re-forking saved about 370 lines of `node/`.

## Rejected

Moving the snapshot store, the workers' calls and three utilities would remove about 430 lines, and merging files about 100 lines
of imports. But 0.1's count includes most of the same code, so neither would make anything smaller.

The job limit on contended cores, 17 lines, had [shown no gain](batches-on-one-machine.md) with small batches. It was measured
again with today's batches: the holdout statistics, traffic seed 11, 500 runs, and 100 million rows in 5 hospitals on 4 cores of a
shared machine. The bursts alternated on one cluster, and values were not recomputed.

| | Workers' CPU s | p99, s |
|---|---|---|
| **With the limit** | 8.6, 7.1, 7.2, 7.1 | 5.8, 3.9, 6.7, 4.0 |
| Without | 8.6, 8.6, 8.3, 7.8 | 6.3, 6.0, 5.0, 4.3 |

The waits are within the noise. The workers took about a tenth more CPU time without the limit, so it stays.

These were judged from the code and from earlier figures, without a new measurement:

| Mechanism | Why it stays |
|---|---|
| Background planning | Verification compiles on one replica. The other two would compile during a first Burst: up to 60 CPU s, at 19 ms for 40 statistics in 40 hospitals. |
| The cache of compiled plans, beside the plan files | A plan that is too large for a file would be compiled again after an interrupted scan, in unpadded time. |
| Deferred overruns, and the longer delay of verdicts under load | Each [saves a quarter to a half of the log writes](owner-commits.md). |
| Status calls to peers, beside pings | They also carry the worker count, the snapshot ids, and the clocks that open a year. |
| A peer's fetch, beside the operator's upload | Both already share the writing and the verification. Only a fetch repairs a replica without an operator. |
| The hub's and the owner's restart loops | They have four lines in common. |
