# A catalog's exact count had a wide interval, and a whole prefix an open one

Independent model testers found both: `SELECT count(*) FROM cells`, and a sum with `condition LIKE 'E11%'`, which selects the same cell as `= 'E11'`.

**Cause.** The intervals allowed that an empty cell is no row, as in a request, although a catalog's table has every cell. Only `=` and `IN` counted as selecting values that have cells.

**Fix.** A catalog's totals say that every cell is a row. The analysis of its keys keeps the possible values without a cell, where they can be listed, and the length of a `left(code, n)`.
A condition is complete if it passes none of those values, or if its prefix has that length. `LIKE 'E1%'` stays open, since the column may hold other text than codes.

**Tests.** `test_a_count_of_cells_is_exact_if_noise_hides_their_patients` and `test_a_total_across_keys_that_lack_cells_is_open_above` in `tests/query/test_cell_queries.py`.
`tests/query/test_catalog_properties.py` compares seeded queries with the same SQL as a request. With 400 seeds, no row differed.
