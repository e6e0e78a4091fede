# One rare category made all empty cells count again

**Found by** an independent model tester of analyses. With 8 patients of unknown sex a year, the women's latest count was -1, that of 2030, for 1,000.

**Cause.** One test decided for all cells within their noise of 0, and a few small cells made their total significant.

**Fix.** The cells of a key value whose own total is significant are present, and the test is repeated for the others. With three keys, a rare
combination still marked all women's cells, so the values of one key that seem to have no patient are tested together too.

**The last row.** A row that `LIMIT` or a rank picks had its own cell's interval. One patient in 2025 changes DuckDB's latest count from 1,000 to 1, so an
interval for "the latest count" must reach down to 1. That was at first not built, since it would also widen a count whose year is shown beside it.
`aggregator/unidentified_rows.py` now merges only the candidate rows that the result cannot tell apart. If the key reaches the result only through a later join,
the row still has the interval of the one cell that it matches.

**Tests.** `test_a_rare_category_does_not_fill_the_empty_cells_of_another` in `tests/aggregator/test_empty_cells.py`, and `test_the_interval_of_the_last_row_covers_a_cell_that_noise_hides`.
