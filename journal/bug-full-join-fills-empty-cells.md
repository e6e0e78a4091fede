# Below a FULL JOIN of cells, LIMIT and DISTINCT ON picked empty cells

**Found by** an independent model tester of analyses, as a lead. A search over pairs of subqueries then gave 0, with the interval (0, 0), for 1,470.

**Cause.** A full join that skips empty cells lists a key twice, so the compiler made all estimates of such a statistic read every cell. The last cell of
a group was then an empty one, whose key the result did not show.

**Fix.** A right row that matches an empty left cell stays in the matched half, and makes that row present. A release of version 3 names the unions that
are full joins. Two attempts to recognize them by shape failed: the halves' scans differ once unused columns are pruned, and a looser test took an ordinary
union for one, which a reviewer showed to give 85.7 for 300. The same search showed that a rank in key order had no interval, although an empty cell changes it. It now has one.

**What remains.** The key of an empty left cell that has a match is not NULL, so `a.k IS NULL` misses it. Making it NULL would make the merged key of `USING`
uncertain, and widen every aggregate grouped by it. That was not tried.

**Tests.** `tests/aggregator/test_cell_compositions.py`. The two queries with `FULL JOIN` and `USING` in `QUERIES`, and `test_a_full_join_lists_each_key_once`, in `tests/aggregator/test_empty_cells.py`.
