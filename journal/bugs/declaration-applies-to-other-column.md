# An entry of `[keys]` dropped the rows of another column

An independent model tester of the clients found two cases. With `age // 10 * 10 AS age ... GROUP BY age` and keys by 10, each band counted only its first age: 100 patients for 1,000.
In a self-join, the entry for `a.diagnosis_code` also replaced the keys of `b.diagnosis_code AS next_code`, and 200 of 300 pairs vanished. `[bounds]` clamped a mean to 9.99 for 2,523 in the same way.

**Cause.** An entry matched by an output column's name or by an expression's text, and nothing checked that both meant one value.

**Fix.** Within a `SELECT`, an entry of `[keys]` that names an output column belongs to that column alone. Any entry that still matches two different values by those two ways is refused as ambiguous.
`[bounds]` documents both ways, so neither can take precedence there.

**Cost.** Such approved requests are declined as `needs_revision`, even where the entry happened to suit both values.

**Tests.** `test_the_keys_of_an_output_column_restrict_no_other_column` and `test_an_entry_that_names_two_values_is_refused` in `tests/query/test_sql_ambiguities.py`.
