# Averages and windows over cells read empty public cells as 0

**Today.** `tests/aggregator/test_empty_cells.py` no longer has an expected failure. [Empty cells](../empty-cells.md) has today's design. The rest of this entry is from the time of the bug.

**Found by** a model's review of the project's own records, and an independent model tester of public data. A moving
average gave 5.67 where plain SQL gives 8.5, and a mean of yearly counts 256 for 768, each with a narrow interval.

**Cause.** A release has a cell for every public key, and plain SQL has no row for a group without patients. The same
mistake was in `COUNT(*)`, `MIN` and `MAX` over cells, `LAG`, ranks, `LIMIT`, joins, `IN` and `EXCEPT`.

**Fix.** `aggregator/empty_cells.py` tracks whether each row's cells have patients: by the estimates, certainly and
possibly. It also tracks what the row's values would be if not. An aggregate that such values cannot change, like a sum
of counts or a survival product, keeps its interval. Any other interval covers both cases, for requests of every version.

From version 3 the estimates skip empty cells too. Testing each cell would drop the small cells with negative noise, and
bias a mean upward. So the cells within their noise of 0 count as empty only if their total is within its noise as well.
Estimates still read every cell, and only the interval covers plain SQL, in two cases:

- The aggregation has no unfiltered count. Adding one would take a share of epsilon from every other value, also for a top 5 that no empty cell can enter.
  Testing a sum instead would drop the years with visits but no deaths. An expected failure shows the case.
- The right side of a `LEFT JOIN`, or either side of a `FULL JOIN`, may be empty, where a small count says more than NULL.

**Cost.** Over cells within their noise of 0, means are wider than before, and `ROWS` frames and `LAG` much wider.
`SUM(n) OVER (... RANGE 6 PRECEDING) / 7` is as narrow as it was.

**Tests.** `tests/aggregator/test_empty_cells.py`. The oracle in `tests/aggregator/coverage.py` had added the empty cells
to DuckDB's table, which hid the bug. It now runs the SQL as written.
