# One bound on timing evidence for each dataset

## Problem

[Noised overruns](noised-overruns.md) bounded the evidence about a patient for each statistic, and evidence adds up. In the timing campaign, 1, 10 and
40 statistics told whether she was present 58%, 75% and 92% of the time. The noise was also added to CPU time, so a scan that waited for a core
ended at its exact time. Both rules lived in a scheduler of 763 lines, where any decision could read a measured time.

## The bound

Each overrun now spends (p / w)² from an account of its dataset, and w grows as the account's remaining share to the power -3/2. The total is 1,
because a year of answer times then allows a test about as accurate as one count at epsilon 1 does. Its tails are wider: by a Gaussian approximation it is (4.4, 1e-5)-DP. The series for each statistic stays, so no figure of
the old bound got looser. The log needed no new command: the accounts are further keys of `RaiseSlot`.

A cost is inherent in any padding that follows the data. Learning N durations, each to within w, gives the evidence N × (p / w)², so w must grow at least as √N.

| Option | Result |
|---|---|
| One count of overruns for the dataset, with the old series | By calculation, w grows linearly: a margin of 1.3 s after 100 overruns at p = 0.7 ms, against 0.24 s as built. Two overruns of any count would push sorted pairs past the default deadline. |
| One account for all plans | The same second objection, so plans with p over 12 ms have their own quarter |
| A total of 0.5, which is 64% | By calculation, margins 1.7 times as wide. It is one constant, `MAX_EVIDENCE`. |
| Public durations from the plan and the row count | Not built. An observer can still tune a scan's cost to the threshold, so overruns would still have to be counted. It would make honest ones rarer. |
| Noise that widens with the excess over the padded duration | Not built. It makes only overruns of over 10 w cheaper, and lengthens them by a quarter. |

The campaign's worst strategy, for 1, 10 and 40 statistics. It had 100 trials before, and 40 trials and 4 series after.

| The patient adds | Before | After |
|---|---|---|
| 0.5 ms to a linear plan | 57%, 72%, 88% | 55%, 64%, 64% |
| p to a plan over pairs | 58%, 75%, 92% | 59%, 63%, 63% |
| The same, for one statistic and the two hedging strategies, with 600 trials | 56.9% and 57.0% | 56.9% and 56.9% |
| 2 ms to a linear plan | 78%, 99%, 100% | 71%, 90%, 91% |

## Elapsed time

The noise is now added to elapsed time. That needed three more changes, since each let a wait reach the scheduler without noise:

- The first reply used to complete a hedged job, and the other attempt got wider noise. That race compared two exact times. An attempt's
  scale is now fixed at its start, and the earliest padded end wins. So a job that a stuck worker loses to its hedge takes about two more margins.
- A slow replica's scans are overruns, so a worker that hedges keep overtaking is avoided for up to 32 s.
- The detector of contention read the waits within scans. The campaign's replay found that once it had slow cores. The worker now leaves them out.

Bursts of 200 runs on 6 hospitals and 60 million rows, with all 21 nodes on 8 cores of a machine that other work kept at a load of 20 to 60.
Each row lists every burst's p99 from one start, so only large differences mean much.

| Version | p99, s | Overrunning jobs per hospital | Evidence spent |
|---|---|--:|--:|
| Before | 1.9, 2.1, 1.9, 2.0, 2.0, 1.8 | | |
| Accounts and the [new p](patient-time.md), on CPU time | 2.4, 2.2, 3.1, 2.1, 2.3, 2.3 | 3 to 42 | 0.04 to 0.22 |
| The same on elapsed time | 6.7, 4.8, 5.8, 5.9, 6.5, 6.4 | 36 to 104 | 0.31 to 0.44 |

The wrong guess was that wider margins would soon cover the waits at little cost. They do cover them, but each margin holds a worker, and stays for the year.
So `shares_cores` keeps CPU time, and only a local cluster without data files sets it. There the bound could not hold anyway, as the next section shows.

With it, the commit before these changes (edb428af) and the finished version alternated three times, with four bursts each, at a load of 27 to 84.
The median p99 was 2.3, 2.2 and 2.7 s before, and 2.5, 3.2 and 3.4 s after. The worst burst took 2.9 and 4.7 s. An earlier start at a load of 61 took 4.7 to 8.0 s, when
an overtaken worker's backoff still doubled without an overrun; that this was the cause is a guess.

In a model of three workers and one statistic whose runs take 30 to 100 ms, 0 to 122 of 500 runs now miss the default deadline, over six seeds.
Six workers finish them. Elapsed time was not measured on separate machines.

## What cores that are shared still reveal

On a core that is s times slower, she adds s × p, and the evidence is s² times what is charged. No public bound on s exists. Reading s from the scan's own
ratio of elapsed to CPU time [made the leak worse](bugs/answer-time-contended-cores.md), and assuming s = 10 would make every margin ten times as long.
Her CPU time also delays every other process on the core, which no noise on her own scan hides. Only a core for each worker removes both, or a worker that
spins through its padded time, which by the runs above would take five to nine times the CPU time. `tests/privacy/test_large_patients.py` has an expected failure for s = 10.

## Lowering an estimate

Trials used to halve a long estimate until one overran, with three kinds of backoff, and a failed trial blocked recovery for six hours. One measurement,
padded to its margin alone, now costs at most one overrun and finds the right value at once. A first backoff of 30 s, growing fourfold, made daily bursts late,
since each confirmation widens the margin; it is now 10 minutes, growing sixteenfold. A margin cannot recover before the new year, since narrower noise
would pass the bound. So a run that no longer fits its deadline is declined at once, with the deadline that it needs.

## Spending less of the account

The bound made every overrun widen all margins for the year, which fresh clusters never show. The figures here are from the real scheduler with 12
modelled workers, mostly with one seed, and not from real processes. `tests/owner/test_yearly_margins.py` has shorter forms of the scenarios.

| Wait in a later burst of 500 runs of 30 ms | Before | After |
|---|--:|--:|
| After two bursts without a fault | 5.1 s | 5.0 s |
| After two bursts with one replica 4, 10 or 30 times slower | 10.3 s, late, 5.9 s | 5.5, 5.6, 5.3 s |
| After 30, 90 and 365 days of 90 new statistics, with lognormal costs | 13.9 s, 29.4 s, 160 late | 5.5, 6.9, 9.2 s |

**A slow replica** is found by comparing the replicas' overruns, which are already noised. A probe without patient data was not built: it needs a new task, and
would miss a slow disk. Preferring the other replicas was enough for lone runs, but changed almost nothing for bursts (10.0 s, late, 5.3 s), which use every worker. The
backoff fixed those. It starts at 0.125 s, so that a healthy replica loses little: of 40 bursts on fresh hospitals, one changed, by 0.2 s. Some overruns
are needed to notice the replica, so the test of one statistic allows 2, where it had 13.

**A first estimate** from the plan and the row count was the obvious design, but the row count is private. The account's remaining share is a function of noised times, survives
failovers, and says how often the dataset's scans have outlasted their margins. An estimate that follows it is 0 on a fresh dataset. Unlike a margin, it is divided among parts, and
is left out when workers are busy, so it costs a burst nothing. A lone run after 300 new statistics takes 103 ms, against 89.

Three cases stayed open: a year of plans over pairs, an overload of every replica, and one researcher's costly runs.

## Cheap long overruns, and pools

Learning N durations to within w still costs N × (p / w)², so no design keeps every margin short for ever. But most of the account went to overruns that
needed no narrow noise, or to runs that had idle workers. The figures are from the same model, with one seed.

| Change | Why |
|---|---|
| The noise widens by an eighth of the excess, up to 0.1 s | It is Gumbel noise on a warped time axis, so the Fisher information is still P(overrun) / w² at the local w. The charge can read only the noised time. It uses w five scales earlier, times 1.03, and a test integrates both sides. Rejecting this option above was a wrong guess: with a smaller p, most overruns are over 10 w. |
| Lone runs have their own pool, and are spread over more workers as it empties | It replaces the first estimate, which began only after 30% of the account was gone. |
| A researcher has 57% of a pool | It refuses nothing. Only her own noise widens. |
| One curve for all accounts, 1 + 0.45 × spent / remaining | It replaces two series and a power law, and accepts charges of any size. With 0.5, sorted pairs missed their deadline after one overrun. |
| An estimate that one batch doubles is measured at the next run | After an overload, stale estimates made a burst late although the margins were short. |
| A started batch keeps its position in the queue | Otherwise 82 measurements each waited for their second part while they held a reservation, and margins passed 0.4 s. |
| The pool for long plans is 0.22, not 0.25 | The new curve gets nearer its limit, and 40 statistics then reached 61.3%. |

| Burst of 500 runs of 30 ms, after | Before, p = 0.7 ms | Now, p = 0.7 ms | Now, p = 0.22 ms |
|---|--:|--:|--:|
| Nothing | 5.0 s | 3.4 s | 2.0 s |
| 365 days of 90 new statistics | 9.2 s | 3.5 s | 2.0 s |
| A minute with every worker 30 times slower | Over 8 s | 5.9 s | 3.3 s |
| Twelve bursts of 20 new statistics | Not measured | 5.7 s | 3.9 s |

The first column is from the section above, whose scenarios differ slightly. The others had a researcher's share of 50%. Apart from p, the changes were not measured one by one.

**The cost:** after that year, a new statistic's lone run takes 0.2 s, or 0.4 s at the old p. Bursts of new statistics still spend their pool. Two ideas were not built. Evidence that unlocks day by day would
make a fresh dataset as slow as an old one. One noised end for all jobs of a burst would cost far less evidence, but needs another scheduler.

A restore still forgets evidence. Only the ledger survives one, and the hub stores the ledger, so no entry may follow from a patient, even through noised times.

With 40 trials, the timing campaign's worst strategy now gives 59%, 64% and 65% for 1, 10 and 40 statistics. Its strategies do not tune to a scan that is spread over idle workers.
`python -m benchmarks.answer_time --rows 5e5` gave these AUCs on a loaded machine, one for each start. All of a start's probes use one statistic, so they are not independent, and stray both ways.

| Plan; her rows | Wait, now | Wait, 0.3 | Probe, now | Probe, 0.3 |
|---|---|---|---|---|
| Linear; 16,384 | 0.51, 0.52, 0.40 | 0.55 | 0.89, 0.48, 0.14 | 0.38 |
| Linear; 1, as a control | 0.50 | | 0.51 | |
| Mean over pairs; 1,500 | 0.59 | 0.59 | 0.62 | 0.67 |
