# `UNION ALL` narrowed a selected row's interval, clipped a count, and missed a margin

Independent model testers of the SQL and of studies found these. A row that `LIMIT 1` selected covered in 10% of runs beside an unfiltered branch. A count of 0 beside a rate averaged 34.
A run with a margin of 50 showed margins from 28 to 107.

**Cause.** The selected share, the range and the exact margin each belonged to a whole column, so a union pooled or lost them.

**Fix.** A row keeps its branch's selected share, and the column that it copies, in `aggregator/column_summaries.py`. The release lists the ranges of branches where they differ.
A selection above the union multiplies that share. Taking the least share of any branch was rejected, since it would widen the unfiltered rows past their promised margin.

**Cost.** An approved union of quotients with counts, or of quotients with different ranges, has another release and needs a revision. Its stored counts are read without the clipping.

**Test.** `tests/aggregator/test_union_branches.py` compares 60 seeded unions with their branches.
