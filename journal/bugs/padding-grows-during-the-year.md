# Padding grows during a year, until runs miss their deadlines (open)

Recorded as a known issue. An independent model reviewer proposed that the hub refuse a run whose deadline a hospital's padding has passed.

**How it shows.** In the model of `tests/owner/test_contended_padding.py`, runs are late from the sixth burst on shared cores. Sorted pairs pass the default deadline after a few overruns.

**Cause.** Each overrun spends evidence, of which a dataset has a fixed amount for the year, and the noise widens as that runs out.

**Attempts,** with the production scheduler on modelled workers, for seed 0. A floor starts the noise that many times wider, so that it grows later.

| Variant | Late runs in twelve contended bursts of 300 | First and 13th burst of new statistics on free cores, s | First run over sorted pairs, s |
|---|---|---|--:|
| As released | 0, 0, 0, 0, 0, 5, 55, 56, 64, 76, 86, 87 | 2.0, 3.9 | 12.2 |
| A floor of 1.5 | 0, 0, 0, 0, 0, 0, 0, 8, 10, 27, 52, 83 | 2.1, 4.0 | 18.2 |
| A floor of 2 | 0, 0, 0, 0, 0, 0, 15, 0, 25, 39, 57, 81 | 2.5, 3.9 | 24.2 |
| A floor of 3 | 0, 0, 0, 0, 0, 0, 3, 27, 25, 31, 28, 33 | 2.9, 3.1 | 28.7 |
| Accounts that are reset after each burst | None | | |

A floor gains one or two bursts, and slows the first runs of every year. The reset spent 0.96 in twelve bursts from a pool whose limit is 0.5, and has no limit at all.

The hub's refusal would have caught none of the 429 late runs. After the twelfth burst, the longest statistic alone needed 0.44 s, and those runs were late through the queue.
It would catch sorted pairs, and so withhold the other hospitals' answers too. Today those answers are delivered, and `run submit --retry-excluded` with a longer deadline adds the missing hospital and charges only that one.
So it was not built.

**Why the growth cannot end.** In one history, scans overrun because their cores are shared. In another, a researcher chooses parameters that make scans end at their padded time, to find a patient. The hospital can see the same times in both. Noise that never widens gives her
unlimited evidence, and privacy precedes availability. [The same holds](inflated-padding.md) for runs that really differ in cost.

**Tests.** The expected failures of `tests/owner/test_yearly_margins.py` and `tests/owner/test_contended_padding.py`.
