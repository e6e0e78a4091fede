# A `FULL JOIN` of cells gave 36,000 for 18,000, and a `GROUP BY` of constants added a row

An independent model tester of the SQL found both, against DuckDB.

**Cause.** Every empty left cell with a match stood for the unmatched right row, even if that row had other matches. Separately, the binder removed constant keys, which turned a group into a total.

**Fix.** Only the first match of a right row stands for it, and only if it has no present match. `COALESCE(a.k, b.k)` is refused unless the join equates the left key: noise hides
whether the left cell is empty, so after `ON a.k = b.k + 1` the merged key is unknown. A written `GROUP BY` of constants keeps one constant key where an outer query reads it.

Intervals also missed a key that a noised selection moves between the two halves of a full join, or a selected row whose keys the result omits. `aggregator/full_join_bounds.py` and
`aggregator/unidentified_rows.py` now cover those.

**A neighbor.** A key could also move between the branches of a written union, one of which is a join of selected rows. [That is fixed too](key-moves-between-union-branches.md).

**Tests.** `tests/query/test_sql_full_joins.py`, `test_a_group_of_constants_exists_only_with_a_row` in `tests/query/test_sql_ambiguities.py`, `tests/aggregator/test_full_join_bounds.py` and
`tests/aggregator/test_unidentified_rows.py`.
