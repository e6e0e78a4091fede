# Below a FULL JOIN of cells, LIMIT and DISTINCT ON picked empty cells

**Found by** an independent model tester of analyses, as a lead. A search over pairs of subqueries then gave 0, with the interval (0, 0), for 1,470.

**Cause.** A full join that skips empty cells lists a key twice, so the compiler made all estimates of such a statistic read every cell. The last cell of
a group was then an empty one, whose key the result did not show.

**Fix.** A right row that matches an empty left cell stays in the matched half, and makes that row present. A release of version 3 names the unions that
are full joins. Two attempts to recognize them by shape failed: the halves' scans differ once unused columns are pruned, and a looser test took an ordinary
union for one, which a reviewer showed to give 85.7 for 300. The same search showed that a rank in key order had no interval, although an empty cell changes it. It now has one.

**What remains.** The key of an empty left cell that has a match is not NULL, so `a.k IS NULL` misses it. An attempt made every left key possibly NULL, and the merged key of `USING`
their `COALESCE`. The expected failure then passed, but the merged key became uncertain: the median interval of a sum grouped by it grew from 84 to 8,928, and that of a
running sum from 188 to 8,971. With noise the estimates did not change, and in four examples the intervals of counts over that key covered DuckDB's value without it. It was undone.

**Tests.** `tests/aggregator/test_cell_compositions.py`. The two queries with `FULL JOIN` and `USING` in `QUERIES`, and `test_a_full_join_lists_each_key_once`, in `tests/aggregator/test_empty_cells.py`.
