# Why Burst missed deadlines on the acceptance statistics

## Problem

On `benchmarks/acceptance`, [8 to 16 of 500 runs missed the deadline](final-measurements.md), where 0.2 completed all. Every printed failure was of two statistics.
We timed all 40 in both releases on one hospital of 56 million rows, with patients of thousands of rows. Times are CPU time on a loaded Xeon, and equal runs differ by about 10%.

| | `post_acute_episode_cost` | `pressure_change_across_infection` |
|---|--:|--:|
| Scan in 0.2, ms | 355 to 388 | 116 to 124 |
| Scan before the changes | 858 to 908 | 118 to 125 |
| p in 0.2, ms | 0.25 | 60 |
| p before the changes | 3.2 | 60 |
| Memory that a worker reserves before each scan, MiB | 9 | 231 |

Weighted by one draw of the traffic, all 40 scans took 0.91 of 0.2's time, mostly because `sustained_high_pressure` fell from 734 to 146 ms. Apart from the first statistic above, only
`status_at_last_contact` was much slower, at 42 ms against 21. So slower scans in general were a wrong guess. There were two separate causes.

- **A sum that cannot overflow was computed twice.** The first statistic sums a searched join's sums of costs. For a patient of 100,000 rows that can pass 64 bits, so the plan also
  summed doubles in fixed point, and tested each result for an overflow. The shipped schema admits only 16,384 rows.
- **One clamped value made a join list all its pairs.** The second statistic keeps 12 pairs of a patient, but its cut-off count asks whether any pair is outside the bounds.
  That gave it the p of 2,250,000 pairs, and a margin of at least 2.5 s in every part of every run. Release 0.2 had the same p, but now a [divided hospital](validation-burst.md#what-remains) has three parts,
  and each overrun widens the margins of all such plans. This link to the deadline comes from reading the scheduler; we had no trace of the full burst.

## Each change's gain

| Change | Measured on | Before | After |
|---|---|--:|--:|
| A plan without row limits drops its doubles if nothing overflows within `patient_row_limit` | Scan of `post_acute_episode_cost`, ms | 908 | 448 |
| | Its p, ms | 3.2 | 2.2 |
| A clamping test becomes one search for each bound, so the join lists only the kept pairs | p of `pressure_change_across_infection`, ms | 60 | 5.3 |
| | Its scan, ms | 118 | 202 to 210 |
| The reservation follows the plan that is executed | Its reserved memory, MiB | 231 | 14 |
| The kept pairs are not tested for clamping again | Its scan, ms | 202 to 210 | 194 |

The searches cost CPU time, since most patients have few pairs. They save over 2 s of a worker's time in each part, and take the plan out of the pool for p over 12 ms.
`b.x - a.x > high` becomes `b.x > a.x + high`, which is the form that a semi join already answers from the extreme of a range. So the promise in `join_search.py` and the estimates
for semi joins apply as they are, plus the time of an extreme. The compiler keeps the searches only if they lower p.

Both rewrites come after the row limits and the release are chosen, so no approved release changes. That is why a plan with row limits keeps its doubles.

## Together

Three versions alternated in a smaller Burst: 2 hospitals of 56 million rows that divide their segments, and 200 runs with traffic seed 577, on 12 cores of a machine with a load of 60 to 85.
Its values were not recomputed, and no version missed a deadline at this size.

| | 0.2 | Before | 45035a28 |
|---|---|---|---|
| p99, s | 7.5, 8.2, 8.1 | 10.9, 10.5, 11.0 | 6.1, 6.6, 7.0 |
| Workers, CPU s | 26, 33, 36 | 38, 35, 40 | 31, 36, 35 |
| Hospitals' replicas | 1.2, 1.5, 1.6 | 7.2, 6.8, 7.9 | 6.5, 7.4, 7.1 |
| All processes | 32, 41, 44 | 53, 49, 56 | 44, 51, 50 |

In the first round, the jobs of `pressure_change_across_infection` took 3.0 CPU s in place of 4.2, although its warm scan is slower. The workers' system time fell from 3.5 to 1.5 s, which fits the smaller reservation.
All processes together still use more CPU than in 0.2, mostly in the hospitals' replicas, so a burst that is bound by CPU may remain slower.

## Checks

Of 305 example, benchmark and scratch statistics, three changed their plan and none its release. Those on `visits` gave equal values before and after, on 8 million rows and on patients of up to 16,384 rows.
617 generated joins with searches equalled DuckDB without listing pairs. In those, a patient of 1,500 or 16,384 rows added at most 0.34 p.

## What remains

- The acceptance statistics have now been profiled, and are no longer unseen.
- Other joins still list their pairs and have margins of seconds, and a burst with many of their runs may again miss deadlines. `AVG(b.x - a.x)` does so if `WHERE` does not exclude NULL from each column,
  since the test for NULL then reads both sides. Splitting that test would change the rows that the limit counts, and so the release. A product of both sides and a `FILTER` list pairs too.
- Each part of a divided hospital pays the whole margin.
- `post_acute_episode_cost` still takes a fifth longer than in 0.2. It now sorts by `visit_id` to group, and its running sum converts, scans and copies 30 million costs in three passes.
- In the searches, the extremes of ranges and `mark_right_rows` take most of the added time. One search could serve both bounds.
