# A hospital's CPU time per partial

## Problem

The three replicas of a hospital took 3.4 ms of CPU time per partial in a burst of counts (8 hospitals, 300 runs), and 6 to 9 ms at 20 runs a second, where nothing is batched.
The roofline is near 0.3 ms. A sampled profile of the burst is flat:

| Part | Share |
|---|---|
| Applying holds, verdicts and closures, on three replicas | 25% |
| TLS, sockets and the rest of consensus | about 40% |
| Reports with their receipts | 8% |
| The scheduler's timer | 7% |
| The task of each run | 5% |
| The debit queue | 4% |

## Changes

Wall and CPU times on the shared machine varied by more than any gain, so these are counts. Instructions are from `experiments/apply_cost.py` of commit 202988e8 under cachegrind, per partial and replica.
They include building the test's commands, and were 765,000 at first. Commits are from `experiments/run_phases.py`.

| Change | Gain by itself |
|---|---|
| Read the debits and records of a batch of closures with two queries | 8.4 statements became 1.8; 42,000 instructions |
| Update a batch of verdicts with one statement | 2.5 statements became 1.6; 4,000 instructions |
| Let the position of a debit's receipt share the next entry | 1.97 commits per run became 1.16 at 20 runs a second, and 4.20 became 3.25 for lone runs |
| The same for the receipt of an early debit's commitment | 2.71 commits became 2.00 at 20 runs a second |
| Use the budget's held total for the window, and read the outbox only when that seems full | Not measured; the loop was 0.5% of the profile |
| Build claims only for debits that are new, due or next to be sent | Not measured; one set difference over the outbox remains per report |

The committed position of a receipt is evidence that a hub has lost history. No release waited for it, and it is now at most 0.3 s later.

## What we got wrong

We expected SQL statements to dominate the applies. Halving them saved 6% of the benchmark's instructions. A benchmark of the real processes at 20 runs a second could not tell the saved commit from noise:
1.8 to 2.8 CPU s, against 1.9 to 2.9 s. The task and the timer of each run are about 1%, so they stay.

**The cost is still about ten times the roofline.** Most of it is per message, in transport and consensus.
