# One scheduler, with padded slots

## Problem

In 0.1 (867ad61), one run at epsilon 1e-9 showed whether a patient with 1,500 rows was in a dataset: a median over her
pairs of visits took 195 ms against 23 ms. A short deadline or a cheap run queued behind showed her too. The same queue let
one researcher's costly runs, a paused worker or 300 approvals set everyone's wait.

## Candidates

An earlier simulation ruled out fixed pads, geometric grids and random delays: queued copies add up the patient's cost, and
runs at a tiny epsilon are almost free, so each fell within 256 runs. Two designs with a slot that only rises were built.
`python -m benchmarks.answer_time --rows 5e5` compares two hospitals, in 12 trials on a busy machine. An AUC of 0.5 is no leak.

| Design | Wait without her; with her; AUC | A probe behind six copies |
|---|---|---|
| No padding (`experiments/answer_time/no_padding.patch`) | 48 ms; 195 ms; 1.00 | 80 ms; 1,110 ms; 1.00 |
| The result is withheld, and the worker goes on (`free_worker_at_reply.patch`) | 12,034 ms; 12,034 ms; 0.50 | 30 ms; 30 ms; 0.51 |
| **The worker is occupied too** | 12,028 ms; 12,028 ms; 0.46 | 29 ms; 29 ms; 0.50 |

The second passes this probe only because long jobs leave workers idle. With a linear plan the replay below shows its leak.

The plan was to let cores work ahead of a virtual schedule. That was not built. A result cannot leave before its virtual
time anyway, and a batch that forms when a real worker becomes free reveals that time.

Padding counts from the reply's arrival less the scan's elapsed time. So planning, noise and the network need no margin, and
a wait for a core is hidden while the scan still fits its padded time.

| Choice | Reason |
|---|---|
| At most √(slot / first slot) parts | A patient is a larger share of a smaller part. With this limit the leak of all levels still has a finite sum. |
| A batch of n takes (n + 1) × slot − first slot | A lone run needs room for its worst parameters, and a batch averages them. A slot per batch size would multiply the leak. |
| The draw reads CPU time, and slots end with the budget year | A paused or throttled machine raises nothing. A slower processor does, until the year ends. Letting slots decay would leak at every new rise. |
| A job is hedged if it is incomplete, and repeated if its draw exceeds the CPU limit | "Has not replied" and "was interrupted" are sharp thresholds on the real time. |

`tests/simulation/timing_campaign.py` replays each trial's draws on the neighbouring dataset, and requires an equal schedule.
The likelihood-ratio test on the draws is then the best distinguisher. Its accuracy, with 400 trials each:

| Patient | Plain | Tuned | Queued | Overrun | Deadline | Hedge | Queued hedge |
|---|--:|--:|--:|--:|--:|--:|--:|
| Linear, 4,096 rows | 53% | 57% | 56% | 50% | 51% | 51% | 51% |
| Mean over pairs, 1,500 rows | 50% | 56% | 55% | 50% | 51% | 50% | 51% |
| Median over pairs, 1,500 rows | 50% | 57% | 56% | 50% | 51% | 50% | 51% |
| Mean over pairs, 4,096 rows | 50% | 94% | 89% | 54% | 56% | 54% | 59% |
| Median over pairs, 4,096 rows | 50% | 97% | 93% | 52% | 57% | 55% | 60% |

## Mistakes that the simulator found

- A later part of a split scan was sent the finished parts, and would have returned their sum in place of its own.
- Jobs of a slot complete in order, so all workers could wait behind a stuck job whose hedge needed one of them. The first
  fix let any finished job pass, and the replay showed that this leaks. Now the stuck job swaps places with its successor.
- A crashing worker, as the only idle one, took the same hedge thousands of times.
