# Declared keys that the key never has

**Problem.** `date_trunc('week', admit_date)` with `min = 2020-01-01, step = "week"` gave 53 Wednesdays, all 0, with the interval (0, 0)
at a large epsilon. DuckDB has 92, 152, 134 and so on. Months from the 15th, `age // 10 * 10` from 18 and a mistyped `CASE` label did the same.

| Option | Verdict |
|---|---|
| Move each declared value to the nearest possible one | It changes the release of approved requests, and a label has no nearest value. |
| Warn | The run is still charged for pure noise. |
| Refuse every impossible value | It refuses right requests: years from 2010 where the schema starts in 2015, or a count from 0. |
| Refuse an impossible value that stands for an undeclared one | Chosen. |

**The rule** is in `query/unmatched_keys.py`. A number or date stands for its undeclared neighbors among the possible values, and a text for any
undeclared one. A range may end between two possible values if one of them is declared. One impossible value with one undeclared value is a mistake
if the numbering starts at 1 in place of 0 or the reverse, as in 1 to 7 for `dayofweek`. Refusing every such pair broke right requests: `age // 20 * 20` from 20 to 120,
and years from 2014 to 2029. A value that another hospital or aggregation has under the same entry passes, unless only its case or spaces differ.
The levels of a model are checked too. Open code columns use the automata of [unmatched patterns](unmatched-patterns.md).

A domain of over 20,000 values is not listed, as for a per-patient count or two centuries of dates. `analysis/key_neighbors.py` then derives an
arithmetic progression from the expression, or evaluates a date's period on the days around the declared ones.

The check binds the SQL again in the client, for a new request and before a run of an earlier one. It needs all hospitals' schemas, so no hospital can apply it.

**Not detected.** A misspelled value of a column of free text, and values that are possible but
are not the intended bins, such as `age` with `step = 10`.

## The refusals in release 0.6

A double, such as `floor(x / 0.2) * 0.2`, matches a declared value in 12 digits of the largest one.

An entry applies to every aggregating `SELECT` that has an output column of its name, and to no other column of such a `SELECT`.
After `age // 10 * 10 AS age`, `GROUP BY age` means the table's column, so an entry `age` is refused; write `GROUP BY 1`.
It is also refused if a later `SELECT` computes that column from the cells, either with `GROUP BY` or as bands that the entry could list. A column that has another type than the key, or only labels it, as
`coalesce(sex, 'Total') AS sex` does, may keep the key's name. So may `trim(code)`, and `upper(code)` if the schema admits the listed codes in no other case. The entry then lists the key's values, without the label.
A request is also refused if it lists a value that the key never has in place of one that it has, such as weeks from a Wednesday or
month ends from 30 April. The message names the values to declare. A text must have the format that the SQL writes, so `'2020-1'` is refused for
`strftime(day, '%Y-%m')`. The values of a column without `values` or a `pattern` are private, so no check can find a misspelled one.
