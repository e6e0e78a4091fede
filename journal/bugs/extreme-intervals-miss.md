# The intervals of `MAX` over cells and of a capped square missed their values (partly open)

Independent model testers found both. Over 366 counts of about 115, the interval of `MAX` covered in half of the runs. `least(x * x, 2)` covered 0 in 1 of 720 intervals.

**Cause.** The maximum allowed only for the noise of the cells that are certainly not empty. But those are certain because of their own large noise.
A square's interval reaches its minimum through the curvature of its replicates, which a cap had already removed.

**Fix.** A maximum or a quantile allows for the noise of every possible cell. Where `LEAST`, `GREATEST`, `CASE` or `COALESCE` has several possible results, each is extended to its tangent before they are merged.
Stored results get the new intervals, since intervals are computed on reading.

**Open.** The estimates of `MAX`, `MIN` and `COUNT(DISTINCT)` of values within their noise of each other stay biased, within their intervals. No correction was tried.

**Tests.** `tests/aggregator/test_extreme_values.py`.
