# One ordinary burst inflated a statistic's padding for the year

Found by an independent model tester of limits.

**How it showed.** With 24 workers, 307 to 352 of 500 runs of a 0.27 s statistic missed their deadline. With 48, one burst of 64
self-joins left a padding of 38 s, so a lone run failed on the idle hospital, also after a restart.

**Cause.** Each open batch reserved a wider noise level, but every batch had the margin of the lowest. So most concurrent jobs
overran from noise alone, and each overrun widened the margin for the year. Sequential runs did the same more slowly: at a margin
of 7 scales, 1.5% overran.

**Fix.**

- A batch reveals nothing before its padded time has passed, so it takes its level only then, with that level's margin. Without an
  overrun it returns the level at once. Concurrent batches therefore all use the lowest.
- A cheap plan's margin grows from 7 to 12 scales. A plan with p over 0.6 ms starts with narrower noise and 12 scales, in the same time
  as before, and its later levels are wider. Both series have the old sum of evidence.
- Overruns are stored under a new key. A slot of 0.2 starts again, with scales that fit into what its overruns left of that sum.
  A self-join with 60 overruns is then padded to 11 s.

| Option | Why not |
|---|---|
| Give each open batch the margin of its reserved level | By calculation 1.8 s per job with 24 workers, so 38 s for the 500 runs |
| Reset the count, or let it decay | The year's evidence would have no bound |
| Noise of bounded range | An observer who sets a scan's cost to the edge of the range learns an exact bit |
| The costly series for all plans | Real overruns on large datasets would widen margins 2.5 times as fast, and prevent batches |

**Cost.** A costly plan's first real overrun now doubles its margin, where it added a quarter. An independent model tester
found that sorted pairs therefore pass the default deadline after a first run of over 16 s, where it was 27 s. Such a run is now
split over up to two thirds of the workers, with a margin that is [shortened to fit](costly-runs-exclude-hospital.md).

**What remains.** Any noise that hides a patient overruns with some probability. Sorted pairs pass 30 s at the second overrun, after about
100,000 scans in a year at one hospital. So do those that had over 19 overruns under 0.2, until the new year. Real time causes a second
overrun sooner if runs differ by tens of seconds, so after the first, an idle hospital splits the scan if the next margin would pass the run's deadline.

**Why no series of levels avoids that.** This holds only within this design of the noise; another is open, not tried. Take a researcher whose runs really differ in cost, and one who sets each run's cost to the edge of the slot to find a
patient. The hospital sees the same scans and overruns. The first needs noise that stays within the deadline, and the second must not get unbounded
evidence. Sorted pairs fit 30 s only with w up to 11.5 p, even at the shortest margin, and each such overrun adds at least 1/132 to a sum that is bounded by 0.127.
So at most 16 overruns fit under any series, and 6 after a first level of 12 s. A third level of 11 p would leave under 2 s for the scan itself, so it was not adopted.
Failing a run in place of the overrun gives the same evidence. A longer deadline works, and so does a newly approved text, which has a slot of its own.

**Test.** `tests/owner/test_padding_growth.py`. `tests/simulation/test_answer_time.py` checks the bound.
