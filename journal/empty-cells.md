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

**What remains.** Data with no value and data with one patient whose value is 0 are neighbours, and plain SQL gives `SUM(x) + 5` as NULL on one and 5 on the other.
So no private estimate is usually right on both, and the same holds for a row of an outer join. Showing NULL wherever a count is within its noise would move the error to small cells
and double the noise. That was not tried.

**Keys after a full join.** The left key of an empty cell would have to be NULL. But the same column is the key of `USING`, and the optimizer moves
a test of it below the join. So a computation on that key is refused, with the advice to test a count.

**Extremes and distinct counts.** The estimates take small cells as present if their total exceeds its noise, which suits a mean. But one empty cell
changes a maximum as much as a full one: with 1,897 patients, keys from 0 to 300 and epsilon 1, `MAX` was 300 (truth 191) and `COUNT(DISTINCT)` 301
(truth 109) in 200 of 200 runs. They now read only certain cells, and give 158 to 161 and about 51: values that patients have, but biased inward.
The intervals covered in 100 of 100 runs. [A later estimator](rare-values.md) also uses the other cells.

A `FILTER` on such a call was first a condition of its count. A cell's presence ignores that condition, so the answer did too. The filter now
precedes the table, and the groups come from another table.

## Rows that are selected without their keys

`ORDER BY n LIMIT 1` gave about 340 with (262, 418) where DuckDB has 74, and covered in 0 of 25 runs. The bounds of the candidate rows were merged only
after a filter on a rank of keys. That condition was the cause: a noised rank, `= (SELECT min ...)`, `NOT EXISTS` and an inner join with a minimum select
rows just as uncertainly. Now every noised filter and inner join merges them, and rows whose keys are shown keep their own intervals. The join lists its
possible pairs with enclosures only. Past 250,000 pairs, rows without any key get unbounded intervals.
All 15 measured forms now cover in at least 88% of 120 trials, and the five that missed cover in all. The cost is that tied cells share their enclosures:
the largest of ten counts of 1,000, without its key, reaches down to 987, where it stayed above 990.

A key that a later join reads first counted as shown. So `SELECT n FROM c JOIN (SELECT d FROM c ORDER BY n LIMIT 1) USING (d)` gave 336 for 74, and
four such forms covered in 0% to 8% of 50 trials. Refusing them would have broken approved requests. Now an ambiguous row's keys get the candidates' range,
so the join's condition is noised and the rules for such joins apply. All eight measured forms cover in every trial, at epsilon 0.3 and 1.
Candidates are told apart by the values of the shown expressions, also through an inner join's equalities, since `d < 5` does not identify `d`.
The cost is that a label from a joined table identifies no cell, so the rows near the threshold of a labelled top ten share their enclosures.

A full join is a left join followed by the unmatched right rows, and a noised selection of its left side moves a key between the two.
With counts of 1,001 and 1,000 at epsilon 1, `COALESCE(t.n, 0)` over `(FROM c WHERE n > 1000) t FULL JOIN c` gave (0, 0) for 1,001, and covered in 62% to 73% of trials.
Now the left columns of an uncertain left row may be NULL, and those of a right row that may have a match get the range of all possible left rows.
The query covers in all 200 trials, with an interval of about (0, 1010). Certain rows keep their intervals, and no release changes, so approved requests still run.
The range of only the left rows with that key would be narrower, but the left join does not compute it for its right side either.
