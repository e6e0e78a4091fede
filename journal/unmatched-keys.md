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
