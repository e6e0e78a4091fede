# A failure that revealed one patient

Background and method: [Design review](design-review.md).

**Problem.** Import admits 100,000 rows of one patient, and the compiler admits a join of visits with
visits. The kernels pass a patient with over 2^25 pairs to DuckDB, which ran out of memory. The run then
showed `failed` and was not charged. With a filter that selects one person, that is a free and exact bit.
A patient of 20,000 rows reproduced it under a limit of 4 GB.

| Option | Verdict |
|---|---|
| Lower the import limit | It would have to be 204 rows for the largest accepted join, and would refuse real data for every statistic |
| Catch the error and skip the patient | Whether she fits depends on what else is in memory. Removing one patient could then change the contribution of others |
| Keep her first rows | Both executors would have to cut patients in the middle, including in projections and stored bitmaps |
| **Leave her out, by her stored row count** | Chosen. It depends on that patient alone, so the sensitivity is unchanged |

The compiler already bounds each operator's rows by a polynomial in a patient's row count n. It now solves
for the largest n at which none holds more than 2^24 rows: 4,096 for a self-join. Patients are stored in
ascending order of row count, so the kernels need one binary search per segment, and only in a snapshot
that has such a patient. Synthetic patients have at most 1,500 rows.

| Self-join, one large patient; CPU time on a shared machine, one run | Time | Peak memory of the process |
|---|--:|--:|
| 20,000 rows, before | fails after 8.8 s | 4,105 MB |
| 20,000 rows, after | under 0.01 s | 195 MB |
| 4,096 rows, kernels | 0.19 s | 310 MB |
| 4,096 rows, DuckDB | 7.7 s | 1,558 MB |

**Wrong guess.** The first version exempted every `EXISTS`, expecting DuckDB to stream it. With 400 million
pairs and a limit of 450 MB, semi joins, anti joins and correlated means did stream. An `EXISTS` under `OR`
ran out of memory, so it counts as a join.

**What remained.** The limit counted rows, not bytes; `memory-bound.md` closes that. A streamed join stays slow
(12 s for that mean). A dry run does not count the patients that are left out.
