# The escrow window

## Problem

A hospital sent at most a twentieth of its budget without a verdict, and held at most twice that, sent or not. The busiest hospital of Burst
spends epsilon 11 within a second, and a verdict takes 58 ms when the hub is 30 ms away. By Little's law it then has 0.64 in flight on average, and
the window was 0.5. So no way of counting could remove the limit: the window itself had to grow, and with it what a fault at that moment reserves.

## Method

`python -m experiments.run_phases` runs the production hub and one hospital in simulated time, without CPU time: 400 runs within 1 s at
epsilon 0.005 to 0.05, scans of 50 ms, and fsyncs of 5 and 8 ms. `--fault` cuts the hospital off, or cuts its power, at a random moment of the burst until every
deadline has passed. The reserves are those of three seeds.

| Design | p50, p99 in ms | Reserved by a partition | By a power loss |
|---|---|---|---|
| Window 0.5, twice that held | 387, 572 | 0.49, 0.49, 0.50 | 0.49, 0.53, 0.50 |
| Window 1, twice that held | 246, 275 | 0.72, 0.87, 0.84 | 0.89, 0.87, 0.93 |
| No window | 251, 280 | 0.60, 0.92, 0.74 | 0.71, 0.92, 0.74 |
| A window that grows from 0.5 to 1, and a second for unsent debits | 247, 289 | 0.75, 0.82, 0.57 | 0.89, 0.95, 0.73 |
| The same with [early debits](early-debits.md) | 202, 254 | 0.51, 0.99, 0.75 | 0.58, 0.99, 0.96 |
| Early debits and no window | 204, 232 | | |

With 100 runs in the second, the first four designs all reserved 0.11 to 0.31.

## Decision

The default stays a twentieth, and a data owner can raise it. For a while it was a tenth (commit 679a0cf6), of which a leader used half
until the hub had just accepted that much. That halved the p99, but doubled the promised worst case and the limits of two checkers. An independent test
then had one delayed link reserve 1.0 of 10. Budget comes before speed, so the growth was deleted. Burst's busiest hospital is therefore still
limited by its window when the hub is distant. The table's last three rows were measured with the larger window.

Debits whose envelope has not left, early ones included, must fit in a second window of the same size. A power loss can reserve both.

## A wrong guess

We expected a partition to fill any window, and the growth to lower the measured reserves. It does not: an envelope needs its receipt, and receipts stop with the
partition. So an ordinary fault reserves one round trip of traffic whatever the window is, and the window bounds only the rarer faults.

## What remains

With scans of 100 ms, early debits fill the second window. Later runs are then debited after their scan, and the p99 is 301 ms in place of 266.

## The capacity of an allowance of 0

With `escrow_allowance` 0 a hospital holds one debit at a time. Each run then takes three commits in a row: its debit, the receipt and the envelope.
The power-loss test of `tests/faults/test_storage_faults.py` offers such a hospital 20 runs a second, and failed three times on an overloaded machine.
The first record of calls showed no pause over 6 s. The hospital delivered 3 to 13 runs a second, so its queue grew until a run passed its deadline of 120 s.
The best rate in the second run was 24 a second.

Holding the next debit while an envelope is in flight would overlap two of the three commits. It is not built, because a power loss could then
reserve two runs of a hospital that asked for the least reserve.

The backlog also lowered that rate, because the leader ranked every waiting hold after each pull, reply and commit. It now ranks them only when
the first one or a new one can proceed. In a loop over `DebitQueue` with 1,200 waiting holds and five events per run, the CPU time per run
fell from 8.0, 4.4 and 4.5 ms to 1.1, 1.0 and 1.2 ms. That is about a tenth of the best cycle, so the three commits remain the limit. The third failure followed this change.

## A least window replaces the serial mode

An allowance of 0 needed its own measurement at the hospital, its own ranking of holds, three fields in each report and its own admission rule at the hub: about 170 lines.
It still had four known issues, and three fault tests had been loosened for it. A window of one run was as slow, and had none of that protection.

The window is now at least a hundredth of the budget. Two consecutive batches of a backlog exceed one window, so all runs that a budget can pay for take at most 200 cycles, whatever their size.
That is 30 s at 150 ms per cycle. A reserve can shrink the window to a fifth, and a slower hub or a shorter deadline can still make runs late, as under the default.

| Option | Why not |
|---|---|
| A fixed least epsilon, such as 0.1 | With a large budget it is serial again, for a backlog without a bound. |
| Refusing a smaller allowance | Stored policies, and a budget that is raised later, need the rule anyway. Programs that set 0 would stop. |

The cost: the fault tests whose budget is a million no longer fill their window with an allowance of 0. The crash test, whose budget is exact, and the simulations still do.
A deliberate bug that ignores the window showed that, by going undetected. The soak of late claims now renews a small budget, and detects it again. A benchmark that keeps raising a budget gets a larger window above 50, and says so.
