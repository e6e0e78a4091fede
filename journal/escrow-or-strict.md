# Escrow or strict release as the default

## Problem

Both protocols charge every released partial and no late owner. Strict release trusts nobody, but a run cannot
end while an accepted owner is silent. Escrow ends at the deadline, but relies on the hub to withhold refused
envelopes. The model showed that the stall exists. It could not show how often a pause hits it, or what the two
extra commits of strict release cost.

## Measurement

`python -m tests.faults.release_comparison --sync-delay-ms N`, at commit ba1bc707: 8 hospitals of 3 replicas and a few thousand rows,
budget 10, the default allowance of 1 or 0. 500 counts at epsilon 0.01 arrive evenly over 2 s, with a 5 s
deadline. Each reads hospital-01 and two others. With a pause, all of hospital-01 stops for 10 s after run 250.
The protocols alternate, each trial has a new cluster, and every history passed the checker.

The 32-core machine was shared, at a load average of 30 to 90, and owner traffic passed through the tap. So the
waits are only a guide, and the spread within a cell is mostly that load. Each cell lists all three trials.

| No pause, added fsync delay | Escrow p50, ms | Strict p50, ms | Escrow p99, ms | Strict p99, ms |
|---|---|---|---|---|
| 0 | 58, 154, 390 | 653, 433, 443 | 190, 359, 721 | 1,163, 855, 792 |
| 5 ms | 80, 94, 57 | 206, 104, 93 | 112, 127, 69 | 256, 124, 215 |
| 50 ms | 776, 627, 462 | 1,008, 1,939, 669 | 1,522, 1,057, 727 | 1,406, 3,335, 874 |

Without a pause no run was incomplete or late, and nothing was voided.

| Pause, added fsync delay | Release | Maximum wait, s | Runs past deadline + 1 s | Epsilon voided | Incomplete runs |
|---|---|---|---|---|---|
| 0 | Escrow | 5.2, 5.0, 5.0 | 0, 0, 0 | 0.02, 0.02, 0.05 | 324, 255, 257 |
| 0 | Strict | 5.0, 10.1, 10.1 | 0, 7, 4 | 0.17, 0.03, 0.05 | 303, 257, 264 |
| 5 ms | Escrow | 5.1, 5.0, 5.0 | 0, 0, 0 | 0.07, 0.04, 0.06 | 261, 257, 260 |
| 5 ms | Strict | 10.3, 10.1, 10.3 | 8, 7, 9 | 0.04, 0.04, 0.03 | 258, 258, 257 |
| 50 ms | Escrow | 5.2, 5.2, 5.2 | 0, 0, 0 | 0.24, 0.30, 0.37 | 304, 305, 325 |
| 50 ms | Strict | 10.6, 11.0, 10.8 | 55, 76, 87 | 0.57, 0.59, 0.35 | 332, 336, 330 |

## Decision

Escrow is the default, and strict release stays as its fallback and as a policy.

- The strict stall is the usual case and no rare race: 8 of 9 pauses held some runs for the whole pause, against
  0 of 9 under escrow. The window is the time between a claim and its delivery, so it grows with the fsync time,
  from about 1% of the burst to 17%.
- Strict release had the higher median in all 9 pairs. It needs five commits in sequence and escrow three.
  The p99 differences are within the noise of this machine.
- Both void amounts of the same order, 0.13 per pause under escrow and 0.21 under strict release on average.
  A void comes from a hold that is committed and not yet claimed when the pause starts. A strict void costs
  nothing, and an escrow void uses allowance for the rest of the year.
- At 5 ms, one pause at 250 runs a second used 4% to 7% of the allowance. So about 17 such pauses a year, or three
  on very slow disks, turn a dataset strict. The default of a tenth is adequate but not generous.
- No escrow trial fell back to strict release, even with 50 ms fsyncs.

Strict release has one more cost, which the fault tests found: if all of a hospital's disks are restored between
acceptance and delivery, the value is gone and the debit stays. See [fault-checks.md](fault-checks.md).
