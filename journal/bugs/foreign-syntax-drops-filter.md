# `WHERE 18 <= age <= 64` counted every age

An independent model tester of the clients found it: 1,000 patients for 470, charged and without a warning. `NOT LIKE ANY`, `OUTER JOIN` without a side and
`ORDER BY 'visits'` also answered another question. A model reviewer had found `ORDER BY +2` and `{# ... #}`, a comment that a data owner reads as live SQL.

**Cause.** The allow-list names sqlglot's nodes, but sqlglot builds those nodes from the syntax of many dialects.

**Fix.** DuckDB's own parser must accept the text too, with `LIKE ANY` as the one extension. A list of the six forms would have let the next one through:
the gate also refuses `LEFT INNER JOIN`, which nobody had reported. Forms that DuckDB parses and then refuses or reads otherwise have their own rules: constants in
`ORDER BY`, a position with `+`, and `flag = x = ANY(list)`.

**Wrong guess.** The gate first ran right after parsing. DuckDB's parser expands `CUBE` and copies the subject of a simple `CASE` for each branch, which is exponential in the
nesting, so it now runs after the binder's limits.

**Cost.** One more parse in each compilation. An approved request with such text is declined as `needs_revision`; the statistic's version is 5 for that.

**Test.** `test_sql_with_another_meaning_than_it_shows_is_refused` in `tests/query/test_sql_ambiguities.py`.
