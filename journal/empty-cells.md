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
