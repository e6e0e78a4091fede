# Balanced rounds

## Problem

[At full size](time-table-0.6-compiled.md) the largest hospital's workers scanned for 46% of their time. A round waited for its last worker for 20%, because few runs were split: each part added its p to a worker's sensitivity.
The aims were 80% in scans in a backlog, and a p99 of 80 ms from a run's arrival to its candidate at half load. **Both are missed.**

## Decision

**Every run is split, and different runs read a segment on different workers.** A compiled plan's parts are whole segments, and a patient is in only one.
So eight runs, each in eight parts, have the sensitivity of one run, and the workers' loads no longer depend on the estimates. [The argument](scan-rounds-argument.md) keeps its proof, with a narrower assumption A1.

Workers that take parts from a shared queue were rejected on paper. With equal speeds, the end of the last one moves by at most the sum of all runs' p, which is up to eight times this sensitivity.
With stalls, a shift of a microsecond can give a part to another worker and move the end by a whole part, so there is no bound at all.

## What each change gained

These are a burst's p99 in ms, in `tests.simulation.timing_year`: 400 runs in 1 s on 3 × 8 workers, as the geometric mean of 24 bursts. Differences under 5% are noise. Tenfold is 4,000 runs in 2 s, from three bursts.

| Step, at a median p of 10 µs | 60 ms a scan | 15 ms a scan | Tenfold, 15 ms |
|---|--:|--:|--:|
| Before | 1,168 | 155 | 2,319 |
| Parts on different workers | 871 | 130 | 1,922 |
| Sealing divided among the workers | 898 | 131 | 1,846 |
| A busy leader keeps one core | 790 | 122 | 1,762 |

The spare core had gained nothing while the workers' loads were uneven anyway. With four workers it still gains nothing.

Traces then showed 13 to 30 ms between a follower's rounds, and first estimates that were two thirds of the CPU time. The median p had also [risen to 25 µs](heavy-tiles.md). With such a model and scans of 22 ms:

| Step | 3 × 8 workers | 3 × 4 | 3 × 2 |
|---|--:|--:|--:|
| Before | 411 | 237 | 175 |
| Parts of down to 1.2 ms, less trust in first estimates, and wider levels | 340 | 193 | 145 |
| First estimates times 1.5 | 293 | 179 | 152 |

Two changes have no figure of their own. Only a run's first part and its sealing verify its signature, and a freed replica's next round is sent before the leader handles the last one's results.

## What was tried

| Design | Result |
|---|---|
| The next round is sent when the running one is expected to end (`experiments/pipelined_rounds.patch`) | The p50 fell from 78 to 63 ms, and the p99 rose from 147 to 169. A stall then delays two rounds, while another replica is free. Only after padded rounds: 63 and 152. |
| The next round starts within the margin | On paper: an attacker can keep every round slightly unfinished, so the sensitivities of the whole chain add up. |
| Smaller batches, for a lower sensitivity | At most 5% in Tenfold, and a loss with long scans. |
| Rounds of at most 0.15 s in a backlog | No gain. Noise per run grows as rounds shrink. |
| Rounds of up to 3 s while noise dominates them | 10% more throughput at p = 120 µs. But other researchers' runs waited 0.6 s, and no burst of a wider plan came in time. |
| Exact estimates, as a bound | At most 10%. A limit on the aging of estimates gained nothing. |
| An outlier sets a replica's slowdown at once | 10% with a follower that is ten times slower, and a loss on shared cores. |
| Smaller stakes on a replica that often overruns | No gain over 18 histories of 55 bursts. |
| A pool's capacity is noised once for each snapshot, and left out of p | Equal waits: 146 against 150 ms. The longer spin costs what the lower p gains. |

## The time between two rounds

These are medians in ms for the largest hospital's rounds in a backlog, from one full-size trace on noisy hosts. The trace has no times of single workers.

| Replica | Rounds | Runs | A worker's CPU time | Its elapsed time | The last worker | Padding | Until the next round |
|---|--:|--:|--:|--:|--:|--:|--:|
| A follower | 45 | 31 | 82 | 114 | 175 | 65 | 100 |
| The other follower | 70 | 53 | 119 | 121 | 160 | 66 | 87 |
| The leader | 49 | 18 | 78 | 118 | 196 | 69 | 49 |

The first guess for the last column was sealing and the forming of a round. But sealing takes under 1 ms a run, on eight workers, and forming a round took 5 ms.
The leader's trace often has no step for 30 to 100 ms, so the iterations of its event loop are probably that long. A follower's reply waited for one iteration to be read, one for its future's callback, and one for the write of the next round.

| Change | Gain |
|---|---|
| The iteration that reads a round's reply also writes the next round | From 51 to 12 ms between a reply and the next call, for two connections whose caller has iterations of 20 ms. It is not yet measured in a burst. |
| The iteration that reads a worker's reply divides it among its scans | Two of about eleven iterations in a round of the leader's own replica, by count. |
| The assignment visits workers by load, and stops at a lower bound | The scheduler's CPU time in a modelled burst of 400 runs fell from 141 to 122 ms, with equal waits. |

A profile of real workers, on two segments, showed no large cost for each part: scans took 65% of their tasks' time, building replies and sealing 18%, checks 8%, and binding 6%. So the workers are unchanged.
A follower still idles while the leader is within an iteration. An interim reply at the padded end would let the leader form the next round during the sealing, and was not tried.

## The year

The savings had got both a burst's deposits and that day's accrual. They now get the larger of the two, and a lone run's deposit is less than half as large, so that a day with one burst spends about what accrues.
With p = 25 µs and one node 30% stolen, the large hospital's burst p99 was 244 ms in the first 30 days of a simulated year, and 272 ms in the last, at 338c1e30. The medians were 123 and 148 ms, and a lone run's mean 53 and 56.
That is one seed. **The earlier accounts were as flat in this model,** with 255 and 261 ms, once its clock advanced with each run and not once a day. So the earlier 1.27 times may have come from the model or the uneven rounds.
A first attempt also raised the deposits of wide plans in a burst, and ended its year at 472 ms.

## Faults

These are modelled p99s at 15 ms a scan, with the fault after 0.4 s of the burst.

| Workers | No fault | A paused worker | A follower ten times slower | A follower down |
|---|--:|--:|--:|--:|
| 3 × 8 | 137 | 170 | **340** | 209 |
| 3 × 4 | 122 | 161 | 228 | 166 |

A paused worker had added 79 and 90 ms. It is now replaced after 40 ms, and its replica no longer pauses for 0.2 s.
**A slow follower misses the limit of 0.15 s** at the large hospital, and added 0.75 s on real machines. Its first slow round is hedged only after about twice its time, and its slowdown grows by at most 1.4 times a round.

## Attacks

The attacks compress a year to 20 deposits, and such large deposits make every round unpadded. **So no attack had met a padded round of an ordinary or a wide plan,** and the case named wide used the ordinary account.
Two leaks that 0.5's tests had planted went undetected when they were planted again: a node that is free at its last reply, and a reply that cancels a hedge. The hedge's attack also missed its threshold by 1 ms.

There are now padded cases for both accounts, and a tenth strategy in which every worker reads her segment. Each attack is also judged by the sum of her squared shifts over all overruns, which may not exceed the charges and has no sampling error.
That ratio was at most 0.86 for the two strongest strategies. It was 3.5 and 14 for a sensitivity that is four times too low, and 6.6 for a patient who changes every segment.

`benchmarks.answer_time` now first runs on a control cluster without padding, and after a warm-up. These figures are from a machine with a load of 40 to 100.

| Added | Control: ms without, with; AUC | Padded |
|---|---|---|
| One patient, a mean over pairs, before the warm-up was added | 589, 666; 0.63 | 8,589, 8,597; 0.60 |
| 20 such patients | 186, 392; **0.90** | 8,539, 8,597; **0.99** |
| 60 patients of 16,000 rows, a median | 92, 126; 0.89 | 212, 431; 0.97 |

The bound covers neither group, and the last probably overruns its margin. **The 58 ms of the second row are not fully explained.** In five further clusters, the gates released every such round at the same padded time, for scans of 3 ms and of 0.3 s.
In that cluster and two of those, the hospital with the patients was 20 to 60 ms later, nearly every time. In two others, with times inside the node, waits differed by up to 21 ms in either direction, and all of that passed before the round started.
So a fixed offset between two hospitals is the likely cause, and the benchmark needs many clusters, or imports that alternate on one hospital. Its deadline and its probe have not yet found a control.

## What stands in the way

**Noise.** An unpadded round of k runs on W workers waits about 2,500 × p × √k / W, and a padded one 200 to 700 times its largest p. At p = 25 µs and 15 ms a scan, modelled scans take 28% of a round, and 35% in Tenfold.
A longer round collects more runs, which widens its noise. Only a lower p or more evidence ends that: at 10 µs the p99 is 40% lower. A noise with a Gamma distribution would wait a fifth less for equal evidence, but has no proof yet.

**Plans over pairs, and others with p over 0.3 ms, keep their margins.** Sleeping through such a margin while other plans scan does not help their own bursts. The margin has to be time in which the scan could still run.
