# Provisional results

## Problem

A paused hospital left its runs without any answer for 30 s, although the hub had the other partials. The hub must tell a silent
hospital from one that is computing, on whichever machine a researcher waits.

## Options

| Option | Outcome |
|---|---|
| The client asks for the accepted partials after 2 s | Not built. Every later run waits 2 s again, and a busy hospital is dropped like a dead one. |
| A gateway notices that pulls have stopped | Not built. Only one gateway of one machine sees a hospital's pulls. |
| **Hospitals keep reporting while they compute, and each replica times the reports that it applies** | Chosen. It needs no new command or table, an idle hospital sends nothing, and the same reports carry the queue time for [admission](overload.md). |

The ledger needs no new rule. A debit is refunded only if its envelope provably never left, and a partial that was shown has left.
The history checker tests this directly, also across a restore of the hub that loses the run and its verdict.

## Measured

One of 3 hospitals was paused in the middle of 500 runs in 1 s, on 8 shared cores at a load average of about 100.

| Quantity | Three trials, s |
|---|---|
| From the pause to the last provisional result | 2.86, 2.71, 5.78 |
| The slowest of 10 later runs, from its submission | 0.33, 0.32, 1.04 |

On cores that 24 other busy processes also used, the first figure was 25 and 31 s.
