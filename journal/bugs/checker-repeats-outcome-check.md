# The simulator reported an integration "after an acknowledged rejection"

Seeds 304, 381 and 461 of `delayed_call_campaign` found it at the parent of b52b54b. It was a false alarm.

## Cause

The checker judges an outcome when the log decides it, and took an epoch's [second announcement](ignored-outcome-returns.md) for a new decision.

| Seed | Decided `integrated`, with no acknowledged rejection | Announced again, after one |
|---|--:|--:|
| 304 | 3.97 s | 5.19 s |
| 381 | 2.31 s | 10.61 s |
| 461 | 7.48 s | 9.35 s |

So each rejection had lost the race, and acted as a revocation, as it does without an epoch.

## Fix

An outcome is judged at its first announcement only. With that change alone, the three seeds pass every other rule at that commit.

## Another false alarm

Seed 700130 of the same campaign reports at 7d1b820 that a year "opened without a majority of clocks". Three of a hospital's five clocks stepped back 30 s, half a second
before the true new year. The leader advanced a peer's last reported clock by its age, and opened the year 0.2 s after its true start. The checker knows only the
clocks' own readings. Its rule was left as it is.

## Tests

`tests/simulation/test_delayed_calls.py` runs the checker. The seeds' histories change with the code, so they are not kept as tests.
