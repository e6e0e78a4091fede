# Scan rounds

[scan-rounds-argument.md](scan-rounds-argument.md) has the mechanism and its proof, and [balanced-rounds.md](balanced-rounds.md) the later changes. This entry has the comparison with the scheduler of 0.5, and then [the tuning for compiled scans](#bursts-of-compiled-scans).
Commit 34cad6e2 is the last with both schedulers, and there `timing_campaign --design` runs the same attacks against either. The tables before that section are from its ancestor 7e9cd9e3.

## Problem

At full size, workers of 0.5 spent 68 to 79% of their time in padding. Each overrun spends evidence that only the new year restores, and a wait for a core is an overrun. So margins grow all year.
Compiled scans lower p, the time that one patient adds. The question was which design is best at a small p, if December has to be as fast as January.

## Decision

**Rounds are padded, and unpadded rounds are their fallback.** Two designs were built on one queue and one gate:

- **Prepaid:** no estimate and no padding. Every round gets noise, paid by a fixed deposit for each run.
- **Padded:** a round is released at its estimate plus a margin. It spends evidence only if it overruns, so the deposits pile up as savings, which buy narrower noise.

Padding halves a lone run's wait at 5 µs, and is 3 and 13 times faster at 20 and 378 µs. Prepaid rounds are as good only in a backlog or on contended cores, and the scheduler falls back to them there.
So the loser has no code of its own. At 7e9cd9e3, `timing_year --design prepaid` forces that fallback.

Rounds were at first off by default because, on a fresh dataset with free cores, the scheduler of 0.5 is faster: 1.4 to 2 times at 5 µs, and 2 to 3 times with the first compiled plans. It spends most of its year in the first weeks.
They became the only scheduler once the median p was 10 µs.

## A simulated year

`python -m tests.simulation.timing_year` runs the production schedulers with modelled workers. This hospital has 55 million rows, three nodes of three workers, and 1,500 runs a day, with one burst of 150.
Costs are lognormal, at half of those measured for `benchmarks/evaluation`, and 1% of parts stall for 10 ms on average. Cells give a lone run's mean wait and the burst's p99 in ms, as medians over days, from one seed.

| p, µs | Design | Day 1 | First 30 days | Last 30 days |
|--:|---|--:|--:|--:|
| 5 | 0.5 | 11; 99 | 21; 373 | 63; 519 |
| 5 | Prepaid | 37; 132 | 36; 172 | 36; 161 |
| 5 | **Padded** | 21; 87 | 20; 150 | **20; 128** |
| 20 | 0.5 | 14; 113 | 38; 110 | 97; 264 |
| 20 | Prepaid | 117; 384 | 117; 591 | 117; 613 |
| 20 | **Padded** | 31; 284 | 33; 275 | **35; 257** |
| 45 | **Padded** | 46; 471 | 47; 513 | **49; 680** |
| 378 | 0.5 | 60; 125 | 140; 515 | 1,140; 4,474 |
| 378 | Prepaid | 2,595; late | 2,606; late | 3,141; late |
| 378 | **Padded** | 193; 2,019 | 237; 2,652 | **202; 2,273** |

The rows of 0.5 at 20 and 378 µs had other random bursts. The prepaid rows at 5 and 20 µs precede the wider noise on CPU times.

A hospital with 10 million rows, three workers and bursts of 100:

| Case | Design | Day 1 | First 30 days | Last 30 days |
|---|---|--:|--:|--:|
| 45 µs | 0.5 | 12; 18 | 32; 77 | 85; 253 |
| 45 µs | Padded | 34; 148 | 35; 229 | 33; 232 |
| 5 µs, 90 days, and waits for a core make a burst's scans four times longer | 0.5 | 6; 976 | 12; 888 | 21; 853 |
| The same | Prepaid | 33; 232 | 33; 319 | 33; 331 |
| The same | Padded | 16; 80 | 16; 357 | 16; 331 |

**Two misses.** At 45 µs the larger hospital spends all that accrues, and its bursts end the year 1.33 times slower. And a leader starts with full savings, so on shared cores its very first burst is faster than later ones.

## Real processes

One hospital of 20 million rows had ten workers on each node, on a machine of 32 cores that other work kept at a load of 25 to 105. So these are all shared cores, and only large differences count.
A scratch build left the workers at niceness 0. Each cell is one start: the median over its bursts of 60 runs, of the p50 and p99 from a run's arrival at the hospital to its candidate, in ms. The designs alternated.

| Plans | 0.5 | Prepaid | Padded |
|---|--:|--:|--:|
| Interpreted, with each plan's p divided by 76 for a median of 5 µs; 16 bursts | 28; 65 | 67; 146 | 39; 87 |
| | 34; 77 | 91; 189 | 80; 158 |
| | 361; 729 | 97; 216 | 67; 162 |
| The first compiled plans, with a median p of about 45 µs; 12 bursts | 539; 1,014 | | 174; 330 |
| | 45; 120 | | 101; 338 |

Dividing p makes the noise too narrow for these plans, so it measures only the waits. The scheduler of 0.5 is the fastest while cores are free, but in four of five starts it stepped to 0.5 s or more, probably in its mode for contended cores. Rounds have no such step.
These starts also precede the wider noise on CPU times.

## Attacks

`timing_campaign --design rounds` runs the same nine strategies as against 0.5, in a year that is compressed to a few hundred runs. At 5 µs, the worst strategy was right 57%, 58% and 63% of the time with 1, 10 and 40 statistics (20 trials).
That account's bound is 64%. A tuned attack on sorted pairs gained a Fisher information of 0.156 for a charge of 0.155 (8 trials), so the accounting has little slack.

`benchmarks.answer_time --linear --rows 2e5 --patient-rows 16000 --trials 10` gave these AUCs for the wait. Ten trials under that load stray far from 0.5, here toward a faster answer with her.

| Added | 0.5 | Rounds |
|---|--:|--:|
| One patient | 0.28 | 0.27 |
| 300 such patients, as a control | 1.00 | 0.99 |

## What was tried

Unless stated, the figures are for 5 µs and a few simulated days: a lone run's mean wait, or a burst's p99, at the hospital with three workers.

| Step | Result |
|---|---|
| Prepaid rounds alone | 41 ms and 164 ms, against 7 and 32 for a fresh 0.5. The wrong guess was that the wait for a round's last worker costs that. With p near 0, rounds took 6 and 22 ms, so it is all noise. |
| Padding with savings, at one scale | 31 and 143 ms. Stalls and first estimates used up the savings. |
| Levels, so that a long overrun is cheap, with measurements at a small stake | 17 and 57 ms. This is the widening noise of 0.5, in a form that has a proof. |
| Wider noise on a replica whose scans wait for cores | On shared cores, bursts had grown from 228 to 466 ms as the savings drained. They now stay near 320. |
| Wider noise for an uncertain estimate | Worse: 115 ms against 45. The wide noise then kept the estimate uncertain. |
| Larger stakes, or twice the savings, at 20 and 45 µs | No gain after 12 days. The rate of overruns sets the margin, and the constants only decide how fast it gets there. |
| Rounds of one worker each, so that none waits for another | With 24 workers, equal bursts, and lone runs at 53 ms against 25. It also leaves shared caches uncovered. |
| Noise on CPU times for every part, which the argument needs | With 24 workers and light statistics, bursts went from 65 to 105 ms, since estimates are rougher. |

Not built:

- **Workers that take morsels from a shared counter.** They balance better, and divide a lone run's sensitivity by their number. But the step for stalled workers has only a first-order argument, and a morsel costs the interpreter a binding.
- **Padding in CPU time, by spinning.** Waits for a core would then reveal nothing, and neither would a slow core's share. But it burns the margin on every job, about 10 ms for a scan of 3.
- **Fully oblivious scans.** They need no padding, and give (1, 1e-6). But a prototype took twice the CPU time, 4 to 28% of runs would still be padded, and a defect of 1 µs would be exposed.

## Bursts of compiled scans

The aim was 0.1 s at p99, from a run's arrival at a hospital to its candidate. `timing_year` now models 0.15 ns per row, a median p of 12 µs with one plan in 16 at ten times that, messages, sealing, and stolen time.
The table has a burst's p99 in ms, as the median of 12 bursts, for 400 runs on 3 × 8 workers and for 150 on 3 × 2. Each row adds to those above. Mixes and the model changed slightly between rows, so only large steps count.

| Step | Large | Large, one node 30% stolen | Small, stolen |
|---|--:|--:|--:|
| Before | 570 | 599 | 170 |
| Four times the deposits in a burst, plans of any p up to 256 µs in one round, measurements with their own account, and whole segments as parts | 466 | 408 | 163 |
| Replicas divide the queue so that they end together | 350 | 401 | 107 |
| First estimates from the plan, and constants from a search | 217 | 283 | 159 |
| Larger stakes for wide plans, and other mixes | 186 | 243 | 89 |
| Noise that widens with a replica's rate of overruns, and the rest | 167 | 221 | 90 |

**The aim is missed for the large hospital.** Trials on the first row's code show why. With exact estimates and no wide plan it still had 236 ms, and 101 ms only without stalls and without variation among runs.
Evidence is the scarce resource. An overrun by D costs about (10 S / D)², and a run has 3e-6, so nearly every round has to be padded past the tail of its jitter, or pay noise of 2,500 S / √k for k runs.

| Tried | Result |
|---|---|
| Plans of any p in one round, by itself | Worse: 632 against 570. It gained only with the larger deposits. |
| The free replica takes the whole queue | The next one, free 3 ms later, got one run. Rounds alternated between 30 runs and 1. |
| A spare core for the leader's own process | 322 and 350 ms against 309 and 365. Dropped. |
| A search for all constants, over three bursts | It raised the savings 34 times, which no year can pay for. The second search charged for spent savings. |
| Stakes in proportion to the savings | Later bursts were up to twice as slow as the first ten. Stakes are now constant above a third of the savings' limit. |
| Estimates from the CPU times of overruns alone | A statistic of 15 ms was estimated at 71 ms, since Gumbel noise has a long tail. |
| Estimates from a round's elapsed time | A wait for a core then counts as cost. It remains only for pairs, whose CPU times are too noisy. |

Not built, after an estimate on paper:

- **Splitting every run over all workers,** so that they share one pass. S is then the sum of all p, and each run holds the node for 4 ms of margin beside 3 ms of scan.
- **Starting the next round within the margin.** Her shifts then add up over the chain of rounds, and the margin grows by 0.15 s per second.
- **A secret assignment of patients to workers.** It would divide S by their number only without shared caches, and only for pieces of about ten tiles.

A third of the workers can still idle beside a full queue, since long rounds and wide plans leave one replica to ordinary runs, also when none is queued.

A simulated year with one node 30% stolen, at commit 118d0a3c, gave these burst p99s for the first and the last 30 days: 79 and 81 ms for the small hospital, and 197 and 251 ms for the large one.
**The second misses the limit of 1.2 times.** With 3,400 runs a day and a daily burst of 400, that hospital spends more than accrues. Over four histories of 55 bursts, the small one's last ten took 0.93 to 1.01 times as long as its first ten.

At e73a88e1, five of the attacks were right at most 56%, 58% and 59% of the time with 1, 10 and 40 statistics at 5 µs, and 57%, 60% and 60% on sorted pairs. The last two of each rest on two series.
With 24 series of 10 statistics, the best attack on sorted pairs had 55%, and a Fisher information of 0.074 for a charge of 0.13.

`benchmarks.answer_time --linear --function avg --rows 2e5 --trials 20` ran six times on an idle machine, at 27e4f991 and its parent. **It is not conclusive,** since its control was not detected and 20 trials have an error of 0.09.
The wait's AUC was 0.45 to 0.48 for a patient of 128 rows, 0.49 and 0.58 for one of 16,000, and 0.49 for 8,000 patients of 128 rows, who probably add less than the margin hides.
Under a short deadline it was 0.34 to 0.61, 0.62 and 0.71, and 0.68. The probe's was 0.20 to 0.61. The large patient's figures need more trials.

## What the old scheduler's tests found

They failed 76 of 299 cases against rounds. These were real:

- The CPU limit included 16 scales of the widest level's noise. A first run of 20 s was not interrupted, and its hedges held all three replicas.
- More parts multiplied a setup time, which raised the estimate, which added parts.
- An estimate after one run of minutes refused later runs, and could not fall.
- A worker that always crashed failed every round of its replica.
- Equal runs did not share a long scan, a compilation of 1 s waited for one of a minute, and a backlog lengthened other researchers' rounds.

Tests of linear plans in bursts now use p = 120 µs, in place of the interpreter's 0.2 to 3 ms. At those, rounds answer about a third as many runs as 0.5 did.

## Pairs

Release 0.5 padded pairs to 43 p with a shift of d = 0.29 scales. A draw that does not overrun is free only if 6 × (1 − exp(−d)) < 1, for any noise with an exponential tail. So no such noise has a proof at that d.
With d = 0.12, 43 p is 5.2 scales, which noise alone exceeds in 18% of the rounds, each time for a quarter of the account. Privacy comes before availability, so only a run whose deadline needs it gets that margin.
In the model, over 80% of such runs were in time. With the default deadline, sorted pairs take 24 s, and all of 200 were in time.

## What stands in the way

- **Scan time.** On separate machines the largest hospitals needed 0.4 to 0.56 ns per row, so they had a backlog. Scans took 45 to 57% of their workers' time, the wait for a round's last worker 20%, and padding 10%.
- **Backlogs.** With 1,000 runs at once, modelled scans take 50% of the time for which rounds hold a node of 8 workers, and 26% with 2. The target is 75%.
- **The gap between two rounds** of a node was 13 to 40 ms in those backlogs. A batch is sealed on one worker, and the leader sends the next round only after the reply.
- **Stalls.** Spinning to a padded CPU time would make them free, and has a proof. It burns every margin, and needs a guest that does not count stolen time as CPU time.
- **Handovers.** A new leader forfeits the highest recent stakes, up to about 0.005 for each account, which is four days of the ordinary account's accrual.

## First runs

A leader placed the segments of all known plans again for each new one. It now does so only for a plan that reads a new array, and keeps 4,096 plans.
After 500 statistics, a first run made 10,038 calls where the sixth made 1,110; it now makes no more. On real processes, after 1,500 statistics, it cost the leader 17.7 ms, against 17.4 ms after a change of leader. In 0.5 it cost 39 ms after 2,500, against 13.
