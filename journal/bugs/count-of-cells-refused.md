# A count of the cells in a subquery was refused as too large

**Found by** an independent model tester of the clients. `SUM(n) / (SELECT COUNT(*) FROM cells)` over 4 cells had
"more than 250000 rows".

**Cause.** A scan of cells was recognized by its first column. With all columns pruned, it counted as a table of
visits.

**Fix.** The check of the output plan takes such a scan's size from its cell table.

**Cost.** None.

**Tests.** The template `count of cells` in `tests/query/test_sql_shapes.py`.
