# A labeled key lost its entry of `[keys]`, and an outer column took one

An independent model tester found both, in checking [an earlier fix](declaration-applies-to-other-column.md). `coalesce(code, 'Total') AS code ... GROUP BY ROLLUP (code)`
was refused, with the advice to add the entry that it had. An entry for `age // 10 * 10 AS age` over a CTE of cells replaced the CTE's ages, and gave 30 patients for 300.

**Cause.** That fix gave an entry to any output column of its name, even one that is no key, and looked only at the `SELECT` that aggregates.

**Fix.** An entry applies to the key. Each `SELECT` that groups into cells or over them then checks its computed column of that name. The entry is unambiguous if the column has another kind of type,
or chooses only between the key and constants that the entry does not list. Otherwise it is refused, with the advice to use another alias.

**Wrong guess.** Checking every `SELECT` over cells refused `year + 1 AS year`, with which a query joins each year to the previous one.

**Cost.** An approved request that groups its cells by `left(code, 3) AS code`, and has an entry `code`, needs revision even if the entry suited it.
A band that a subquery computes without `GROUP BY` is still not noticed; that case of the second test is an expected failure.

**Tests.** `test_an_entry_applies_to_a_key_that_its_output_column_labels` and `test_an_entry_that_names_two_values_is_refused` in `tests/query/test_sql_ambiguities.py`.
