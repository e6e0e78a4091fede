# Two refusals about catalogs named a false cause

An independent model tester of estimates met both on real processes. Neither charges anything.

| SQL | Message | Cause |
|---|---|---|
| A catalog with `STDDEV` | Advice on ratios, `HAVING` and `LIMIT` | A catalog offers only released measures, and `STDDEV` is the root of one. |
| An estimate from `SELECT band >= 60, sum(n) FROM cells GROUP BY 1` | `n` must count each patient at most once | An estimator needs the released cell behind each value, and such a sum has several. |

**Fix.** Both stay unsupported. The messages and the guides now say so, and name the spelling that gives the same result: `VARIANCE` with `sqrt` in the query, and the computed key beside the cells without `GROUP BY`.

**Tests.** `test_a_catalog_has_a_variance_in_place_of_a_deviation` and `test_an_estimator_adds_up_the_cells_of_a_computed_key_itself` in `tests/query/test_cell_queries.py`.
