# One rare category made all empty cells count again

**Found by** an independent model tester of analyses. With 8 patients of unknown sex a year, the women's latest count was -1, that of 2030, for 1,000.

**Cause.** One test decided for all cells within their noise of 0, and a few small cells made their total significant.

**Fix.** The cells of a key value whose own total is significant are present, and the test is repeated for the others. With three keys, a rare
combination still marked all women's cells, so the values of one key that seem to have no patient are tested together too.

**What remains.** A row that `LIMIT` or a rank picks has its own cell's interval. One patient in 2025 changes DuckDB's latest count from 1,000 to 1, so an
interval for "the latest count" would always reach down to 1, also where the year is shown beside it. That was not built.

**Tests.** `test_a_rare_category_does_not_fill_the_empty_cells_of_another` in `tests/aggregator/test_empty_cells.py`, and the expected failure after it.
