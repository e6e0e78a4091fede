# Accepted SQL hung the compiler or a worker

**Today.** Fixed, and so is the count over many partitions. `tests/owner/test_many_partitions.py` passes. The rest of this entry is from the time of the bug.

**Found by** an independent model tester of SQL. 26 CTEs that each read a flag twice missed a 30 s deadline on 100
rows, 31 such CTEs hung `request check`, and an index with 150,000 values hung a count.

**Cause.** Nested `AND` and `OR` were evaluated again for each reference. The pair rewriter inlined all projections,
even without a join. A list was searched once for each partition.

**Fix.** Nested connectives keep their bitmaps. The rewriter inlines only above a join, and gives up past 50,000
terms. The list is gone. The same doubling was in two more places: nested row functions recomputed their inputs on
each selection, and DuckDB's `partial_aggregate_pushdown` inlines projections above a join, so the DuckDB executor
disables it. That one showed when DuckDB, as the oracle of a new test, took 114 GiB.

A second model tester showed that DuckDB's filter pushdown inlines such steps too. A projection that reads projected
columns more than once now ends in `OFFSET 0`, below which DuckDB pushes nothing.

That tester also found that the 50,000 terms changed the release of a request that 0.2 had approved (13 such steps
above a join), so that its runs were declined. Statistics before version 3 now give up only past 2,000,000 terms.
Up to there the compiler visits each shared node once, and projects the repeated parts again at the end: 0.2 s for 14
steps, where 0.2 took 5 to 36 s. Projecting them before the row limits were chosen changed the release, since 0.2's
memory estimate counts every repetition.

**Cost.** A nested connective is evaluated on all rows of its input, and not only under a mask.

**Tests.** `tests/engine/test_repeated_subexpressions.py`.

**Open.** On a cluster, the count over 150,000 partitions either completes in under a second or is refused, because its first
run's padding has grown to about 29 s. The cause is not established. The scheduler multiplies one part's overrun by the part
count, which would overstate a cost that every part pays. `tests/owner/test_many_partitions.py` is the expected failure.
