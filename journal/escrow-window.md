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
| **A window that grows from 0.5 to 1, and a second for unsent debits** | 247, 289 | 0.75, 0.82, 0.57 | 0.89, 0.95, 0.73 |
| The same with [early debits](early-debits.md) | 202, 254 | 0.51, 0.99, 0.75 | 0.58, 0.99, 0.96 |
| Early debits and no window | 204, 232 | | |

With 100 runs in the second, the first four designs all reserved 0.11 to 0.31.

## Decision

The default allowance is a tenth of the budget, of which a leader uses half. When the hub accepts a report, the window becomes twice what was
in flight with it, for 0.25 s and up to the allowance. That costs the burst 15 to 25 ms of p99 at its start. In return the worst case stays a twentieth unless the
hub has just accepted envelopes while over a fortieth of the year's budget was in flight. That covers a backlog behind a link that loses only envelopes,
where a fixed window would fill completely.

Debits whose envelope has not left, early ones included, must fit in a second window of the same size. A power loss can reserve both.

## A wrong guess

We expected a partition to fill any window, and the growth to lower the measured reserves. It does not: an envelope needs its receipt, and receipts stop with the
partition. So an ordinary fault reserves one round trip of traffic whatever the window is, and the window bounds only the rarer faults.

## What remains

With scans of 100 ms, early debits fill the second window. Later runs are then debited after their scan, and the p99 is 301 ms in place of 266.
