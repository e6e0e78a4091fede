# Why scan rounds hide one patient's time

This is the argument for `owner/compute/rounds/`. An unpadded round is a padded one whose threshold is 0. [scan-rounds.md](scan-rounds.md) has the measurements.

**Claim.** For each dataset and budget year, all times that a researcher or the hub can observe are together (4.4, 1e-5)-DP for one patient, under the assumptions below.
The scheduler of 0.5 states the same figures for an evidence of 0.97, by a Gaussian approximation. This one has a proof, and an evidence of 0.85.

## Assumptions

p is a plan's `patient_seconds`, and a batch has k distinct runs.

- **A1, the cost model.** A patient changes the time of any one part of a batch, and the sum over any consecutive parts, by at most k × p. That has to hold while the node's other workers scan too.
  The parts of a compiled plan are whole segments. She is in one segment, which follows from her identifier and the number of segments, and she changes the time of no other. For any other plan she may change every part.
- **A2, shared caches.** A scan slows another only while both run. So if her own time on each worker is at most s under full load, she prolongs no worker by more than s.
  A [pool](heavy-tiles.md#the-argument-now) executes the instructions of its capacity with or without her, and reads only its patients' own rows.
  The assumption omits binding, which is padded by spinning: a text of hers replaces some of the spin, and can slow another worker for that long. An attempt to measure this found under 0.5%, within its error.
- **A3, stalls.** Stalls and speeds do not depend on her, and the observer cannot place one to within her shift.
- **A4, isolation.** A round affects neither later rounds nor the node's other messages, except through its reply.

## The mechanism

1. A node executes one **round** at a time, with at most one worker on each core. The leader fixes each worker's parts before the start.
2. X is the time until the last worker has replied. By A1 and A2 she changes it by at most the **sensitivity** S, because a maximum moves no further than its arguments.
   For each worker and segment, add k × p over the worker's parts that a patient of that segment can change. S is the largest of these sums. So eight runs that are each split over eight workers have S = p, if no worker reads one segment twice.
3. A **draw** at the scale w is X + w × ln(37 / E), where E is a secret exponential. It is an **overrun** if it exceeds a public threshold.
4. A round has up to eight **levels**. Each has twice the scale of the one below, and its own threshold. The node draws from the widest level down, and stops at the first overrun.
   It replies at that noised time, or at the lowest threshold, the **padded duration**, if there is none. Noise is positive, so the reply is never due before X.
5. After an overrun, each scan's CPU time gets a draw at the same level, or at the lowest if the round's noised time has reached that scan's CPU limit. A **measurement** is such a draw that is made, and charged, in any case.
   A CPU time's sensitivity is S for each of its parts, since she can slow them all, plus its own k × p if the round has other scans.
6. Nothing about the round leaves the node before the reply is due: no error, and no values. Sealing starts only then. The next round, and any other task for its workers, waits too, even if the leader has changed.

So the leader sees the level, the noised times and outcomes that do not depend on her. Its queue, batches, hedges, estimates, deadlines and reports to the hub are post-processing, and need no argument.

## The proof

**One draw.** A draw is at most y with probability exp(−H(y)), where H(y) = 37 × exp((X − y) / w). Adding d × w to X multiplies H by c = exp(d).
Let N be 1 for an overrun and otherwise 0, and let h be H at the shown time, which is the threshold if N is 0. The likelihood ratio of the two datasets is then L = c^N × exp(−(c − 1) × h).

Without her, h is the smaller of E and H at the threshold. For an order a, let κ = a × d − ln(1 + a × (c − 1)). Integrating over E gives

    mean of L^a × exp(−κ × N) = 1,

for either sign of d and for every threshold. So a draw that does not overrun needs no charge, however near it came.

**A year.** Scales and thresholds follow from what has been shown, so the product of these terms over all draws is a martingale with mean 1. If the κ of all overruns never add up to more than K, the mean of the year's L^a is at most exp(K).
That is a Rényi divergence of K / (a − 1).

With a = 6, the **evidence** of a draw is κ / 15, which is about d² for a small d. `compute_noise_scale` gives a scale at which that is at most the charge, up to d = 0.133. Each level quarters it.
A round's **stake** covers the time and all CPU times at the lowest level, and is set aside before the round starts. The four accounts never spend more than 0.54 + 0.12 + 0.13 + 0.06 = 0.85. So the divergence is at most 2.55, and

    epsilon = 2.55 + ln(5 / 6) − ln(6 × 0.8e-5) / 5 = 4.36.

The sampler omits E over 36.7, which has probability 1e-16. Even 2e8 draws a year add under 0.2e-5 to delta, after the factor 1 + exp(epsilon).
By a Gaussian approximation the best test is right 68% of the time. `tests/owner/rounds/test_evidence.py` checks each step numerically.

**One statistic** also has its own account, with the limit 0.126 of 0.5. It bounds what is learned of a patient who affects no other statistic.
If she adds at most s to any one worker through it, no draw of the round moves by more than 2s / (s + S) of its sensitivity. So that account is charged the square of this share.

**The approximation of 0.5 is too kind to plans over pairs.** They have d = 0.29, and the divergence of order 6 is infinite from d = 0.18 on. Rounds keep d lower, which [doubles those plans' usual padding](scan-rounds.md#pairs).

## Cases that need a rule

| Case | Rule |
|---|---|
| A scan reaches its CPU limit or deadline | Its values are discarded if its noised times pass the limit, whether or not it was interrupted. Noise is positive, so every interrupted scan is among those. |
| An interrupt could leave a cache incomplete, whose repair would take far more than p | A compiled pass binds all its parts before it reads a row, and DuckDB keeps nothing between scans. So no worker plans again after an interrupt. |
| An interrupted scan would omit its sealing | Sealing is outside X. |
| The event loop sleeps whole milliseconds from its last event, the last worker's reply | A thread sleeps until the absolute time, so the wakeup does not show X modulo 1 ms. |
| A draw at the lowest level for a CPU limit | The leader sees the noised time, so it charges the CPU times' share of the stake in full. |
| A short deadline | The round gets a larger stake and a lower threshold. The proof holds for every threshold. |
| An equal run that joins a started scan | The leader seals it from the same exact values, after the round's reply. |
| A worker that exits during a round | The reply names it, which the scan's error would show anyway. |
| A round that waits for its stake's commit, and whose runs end | It is never sent. Its leader returns the stake once that has committed, if it still leads. |
| A hedge | It is another round, with its own stake. |
| A round without a reply | It is charged as an overrun at the lowest level. |
| A wait for a core | It is part of X. Its overrun is paid by the runs' deposits and by savings from earlier deposits, which are spent at the rate of the accrual at most. |
| A plan with p over 256 µs beside an ordinary one | They are never in one round, and so never on one node at the same time. |
| A failover | The log holds the spent evidence, the running stakes and a lease, and the new leader counts all that as spent. For plans with p over 12 ms, a round starts only once its stake is committed, and takes it off the log again when it ends. An entry precedes every later hold and decline, as in 0.5. |
| A wrong clock | It changes only how much has accrued, never the yearly limit. |
| The year of the upgrade | Each limit shrinks by the share of 0.97 that 0.5 has spent. The total stays below 0.97, but that share has only the approximate bound of 0.5. |

## What is not covered

- **A core that is s times slower,** or that other programs share, multiplies her shift by s, as in 0.5.
- **Other processes on the machine** can time a scan through its caches: the replica itself, a worker that plans or seals, and other nodes. Only scans of one node are covered. The replica also handles each worker's reply at its real time.
- **A worker that is stopped** during a round is killed within 0.04 s, unless it has replied. So whoever can stop it at a chosen microsecond learns whether it had finished, as in 0.5. The same holds for one that is silent for over 10 s.
- **A leader that loses its role within 0.3 s and one commit of a round's start** may not have stored that round's stake, if p is at most 12 ms and the round has raised the log's total, while the round still delays the next leader's.
- **An interrupt's own latency,** and the smaller reply of an interrupted worker. A compiled scan checks its limits only between pieces, so a limit within her shift of a check decides whether one more piece runs.
- **One researcher** can use up the savings, which widens the others' noise until those recover. A flood of runs also lowers the balance, and then the deposits.
- Loads, an import's thresholds and recovery from engine errors are as in 0.5.

## Errors in the first version

An independent review of the argument, with probes on real processes, found five.

- After a change of leader, a planning task queued behind the old leader's scan, and was answered at its real end: after 9.0 s, where the padded end was 25.9 s. The scheduler of 0.5 has the same leak.
- The log omitted the running stakes of two kinds of account, as if only a crash could lose them. But the hub can cause a change of leader at will.
- The first repair let a deposed leader return a stake that the log had merged with its successor's. That erased the successor's charge.
- A scan's CPU time had the sensitivity of one part.
- Only a lost scan made workers rebuild their plans, although any error hides whether another part was interrupted.
