# A count is added only where an empty cell changes the answer

**Problem.** A release has a cell for every public key, and 0 for a sum of no values. The mean of the sums 60, 60 and an empty cell was 40, and
`ORDER BY x LIMIT 1` returned the empty cell. The aggregator skipped such cells only if the SQL happened to have `COUNT(*)`.

| Option | Outcome |
|---|---|
| Take a sum near 0 for an empty cell | Wrong for a year with visits and no deaths. Not built. |
| Add a count below every group, window or join | Doubles the noise of a share of a total or a running sum, which no empty cell changes. Not built. |
| Refuse such SQL | A mean of sums and a top 5 are ordinary. Not built. |
| Follow an empty cell up the plan, and add a count if it changes an operator | Chosen. No request file of `examples/` or `benchmarks/` on the default schema gets a count. |

`query/analysis/empty_values.py` evaluates each expression with a cell's empty values, once as released and once as in plain SQL. A sum that must be
NULL gets a count of its values, and a row that must be absent gets a count of rows. The tests compare 238 statistics with DuckDB, and check that 40 others get no count.

**Wrong guesses.** The first version decided on the count of rows before the count of values. It added both for the mean of a filtered sum, where the
second suffices. It also gave 7 instead of 4 for `SUM(LEAST(s, 1))`, since an empty cell that is neutral as 0 is not neutral as NULL. And it took a scalar
subquery's `first` for an aggregate that NULL changes, which added a count to every share of a total.

**Cost.** A top 5 by one sum has twice the noise, although an empty cell can only tie with a sum of 0 there.

**Keys after a full join.** The left key of an empty cell would have to be NULL. But the same column is the key of `USING`, and the optimizer moves
a test of it below the join. So a computation on that key is refused, with the advice to test a count.

## The rules over noised cells in release 0.6

If a threshold on noised values selects the cells of an aggregate, as in `COUNT_IF(n > 50)` or `SUM(n) OVER ()` after `HAVING`,
its interval covers both outcomes for the cells within their noise of the threshold. An aggregate is refused if noised values
rank (`LIMIT`), group or join its cells, or match them with `IN`. After such a filter, ranks, `LAG`, `LEAD`, first and last
values and frames of n `ROWS` describe the rows that passed it, and cannot be aggregated. Where noise can change a window's
order, partition or neighbors, its interval covers every choice of the partition's rows, and so is wide.

An empty cell is a row of the result, but as in DuckDB it enters no aggregate, window or subquery, and `LIMIT` takes it last.
Noise hides whether a small cell is empty, so intervals cover both cases. That widens means, `LAG` and `ROWS` frames over such cells, but
not sums: to count empty days as 0, write `SUM(n) OVER (ORDER BY day RANGE INTERVAL 6 DAY PRECEDING) / 7`, or `COALESCE(n, 0)`
after a `LEFT JOIN` from a series of the keys. Estimates take those cells as empty
if their total count is within its noise too, taken over all of them, over a key's unused values, or without its rare ones. So `LIMIT` or a rank can pick another cell than DuckDB. With its keys selected, the row has that cell's interval; without them, an interval that covers every cell that it could be. On a side of an
outer join that may lack a match, a cell keeps its small noised values unless it is certainly empty. After a `FULL JOIN`, a key of the left side can
only be selected or, after `ON a.k = b.k`, merged as in `COALESCE(a.k, b.k)`.

An inner join of two tables of cells leaves out the rows whose cells the estimates take as empty. If a selected column shows such a cell as about 0,
the row stays unless the cell is certainly empty, so select both sides' counts to keep small groups.

The estimate of `MAX`, `MIN` or `COUNT(DISTINCT)` of noised values is biased if those are within their noise of each other. Its interval allows for that.

A sum of no values is shown as about 0, where DuckDB has NULL. It is NULL if a mean, a rank, a comparison or a NULL test would otherwise change.

Where the answer depends on which cells are empty or which sums have values, and the SQL has no such count, the request releases one. That count takes an equal
share of epsilon, and `request check` lists it. Totals, shares of a total and running sums need none.

A quotient of noised values stays within the range that the SQL implies: a filtered count over the same `SELECT`'s full count is from 0 to 1.
A running product or sum of such quotients moves in one direction, so the survival curve above never rises. If the SQL does not prove the range, as when the
number at risk is a total minus the earlier exits, the estimates are restricted unless the noised totals contradict it, and the intervals are not restricted.
Declare `keys` from 0 if `request check` lists negative times, since every bin adds noise to the later points. Counts and sums are never restricted, so that they add up without bias.
