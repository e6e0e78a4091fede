# The size of the hospital's code

## Problem

`owner/` and `node/` were to end smaller than in 0.1, with 5,167 lines. They had grown to 6,407. **The goal is missed.**

| Lines | 0.1, by the file's job | bdc28d6 | Now |
|---|--:|--:|--:|
| `node/` | 1,006 | 654 | 708 |
| `owner/compute/` | 1,301 | 1,508 | 1,476 |
| `owner/state/` | 1,362 | 1,865 | 1,578 |
| `owner/leader/` | 725 | 1,391 | 1,159 |
| The rest of `owner/` | 773 | 989 | 901 |
| Total | 5,167 | 6,407 | 5,822 |

## What was simplified

- Holds and settlements had a queue, a timer and callbacks each. One coroutine now commits both.
- Tables that are dicts replaced the write-through outbox and most one-row SQL. The helper added 75 lines to `node/`.
- The set of debits without a partial is derived instead of stored. Two commands at the start of a session became one.
- A receipt is built into its report, and one class sends reports, where three types and the session had shared the job.
- Reads wait through the replica's subscription instead of polling with barriers.

Only the gauge and the histogram, 38 lines, moved elsewhere, to the other metric types. The 40 lines of `query/plan_files.py` are new.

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
