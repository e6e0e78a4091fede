# The simulator reported an integration "after an acknowledged rejection"

Seeds 304, 381 and 461 of `delayed_call_campaign` found it at the parent of b52b54b. It was a false alarm.

## Cause

The checker judges an outcome when the log decides it, and took an epoch's [second announcement](bug-ignored-outcome-returns.md) for a new decision.

| Seed | Decided `integrated`, with no acknowledged rejection | Announced again, after one |
|---|--:|--:|
| 304 | 3.97 s | 5.19 s |
| 381 | 2.31 s | 10.61 s |
| 461 | 7.48 s | 9.35 s |

So each rejection had lost the race, and acted as a revocation, as it does without an epoch.

## Fix

An outcome is judged at its first announcement only. With that change alone, the three seeds pass every other rule at that commit.

## Tests

`tests/simulation/test_delayed_calls.py` runs the checker. The seeds' histories change with the code, so they are not kept as tests.
