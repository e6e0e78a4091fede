# Why the gains of Burst did not generalize

After tuning on the holdout, its Burst on one machine took 0.6 to 0.8 of 0.1's p99. We expected about 0.9 on new statistics. On
`benchmarks/unseen` it took 1.3 to 1.7 times as long as 0.1, and without that set's pair plan 0.9 to 1.2 times.

A trace of two bursts' 4,647 scans, and a profile of the kernels, gave these causes:

- Workers use as much CPU time as in 0.1. The two costliest statistics, a quarter of it, filter by a parameter before their window or
  first row, which leaves their runs little to share. The other processes use 10 CPU s more than in 0.1.
- A burst had 2,157 scans for 1,370 pairs of hospital and statistic, so perfect batching would remove only a third of them.
- Hedges that lost took 3% of the scans' time, and no scan was interrupted.
- With AVX2, `compress_vector` and `expand_vector` are about a quarter of a scan, spread over all widths and densities. `match_set`,
  `copy_ranges` and `reduce_spans` each dominate a few statistics.
- An ordinary self-join with `COUNT(*)` by before and after is classed as enumerated pairs. Its scan takes 9 ms on 40 million rows, and
  its runs up to 17 s. Rewriting it as a searched join was not tried.

Fewer and larger jobs on contended cores were tried: parts of 0.6 s instead of 0.3, a job per 2 s of backlog instead of 0.6 and per
1.5 s of age instead of 1, and hedges after 2.5 s instead of 1. First bursts took 6.2, 6.0 and 6.4 s against 6.8, 6.6 and 5.9, and two
runs of the pair plan missed their deadline. It was not adopted.

The set has now been profiled, so the next comparison needs a new one.
