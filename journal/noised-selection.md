# Aggregates of the cells that noise selects

At epsilon 0.1, a count of the cells that pass `HAVING` was 64 for 59 with no interval, and `count_if` gave 21 (17 to 23) for 15.
Replicates add noise to noised totals, so they repeat the bias of a threshold instead of covering it.

| Option | Outcome |
|---|---|
| Refuse all such aggregates | Sound, but it loses a median survival time, `min(year) WHERE survival <= 0.5` |
| In some replicates, all uncertain cells pass or fail together | Counts and sums are covered. A minimum was covered in 5 of 40 trials, since it is NULL without cells |
| Also shift the threshold in other replicates (chosen) | All 6 statistics pass the coverage test on 3 distributions, with 40 trials each |

A cell is uncertain within a tail bound for all cells at once, so the intervals are conservative. The estimate keeps its bias.
Ranks, keys and joins would need a plan execution per replicate, so they are refused. The release has a flag for the new
intervals, so that the results of version 1 requests stay as they were exported.

## Windows

`count(*) OVER ()` after `HAVING` had no interval, and that of `sum(n) OVER ()` failed the coverage test on all three distributions.
A window now receives the same mask per replicate as a group, and aggregates all rows under it. That equals removing the rows
unless the function counts positions (ranks, `lag`, first and last values, frames of n rows). Those are computed on the estimate's
rows, are true of the rows shown, and are refused inside a later aggregate.
