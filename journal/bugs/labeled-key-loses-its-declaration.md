# A labeled key lost its entry of `[keys]`, and an outer column took one

An independent model tester found both, in checking [an earlier fix](declaration-applies-to-other-column.md). `coalesce(code, 'Total') AS code ... GROUP BY ROLLUP (code)`
was refused, with the advice to add the entry that it had. An entry for `age // 10 * 10 AS age` over a CTE of cells replaced the CTE's ages, and gave 30 patients for 300.

**Cause.** That fix gave an entry to any output column of its name, even one that is no key, and looked only at the `SELECT` that aggregates.

**Fix.** An entry applies to the key. Each `SELECT` that groups into cells or over them then checks its computed column of that name. The entry is unambiguous if the column has another kind of type,
or chooses only between the key and constants that the entry does not list. Otherwise it is refused, with the advice to use another alias.

**Wrong guess.** Checking every `SELECT` over cells refused `year + 1 AS year`, with which a query joins each year to the previous one.

**Cost.** An approved request that groups its cells by `left(code, 3) AS code`, and has an entry `code`, needs revision even if the entry suited it.

**Bands without `GROUP BY`.** A subquery's `age // 10 * 10 AS age` still took the entry, so each band had one age. `query/analysis/key_bands.py` now infers that column's values from
the key's undeclared domain. The entry is refused if the column merges values, and at least half of the entry's are among its results. A shift merges none, and each of its
rows is complete, so `year + 1 AS year` passes. So does an entry of single ages. A first version matched the key's alias in place of the entry's name, and refused
`k // 2 AS k` over `age AS k` with an entry `age`. An approved request with such bands needs revision.

**Bands under another name.** A further model tester got 2,053 and 519 of 18,343 visits: the band came from an inner `SELECT` under another alias, or from a constant table. The check took
every column for a copy of the key, and a `SELECT` with `GROUP BY` had only the check of its syntax. The column is now resolved to its definition, in both kinds of `SELECT`. A constant
table's column that lists most of the entry's values is a band, unless the SQL equates it with the key. A first version refused a list of years that is joined to a union or summed cumulatively; consecutive values are no bands, unless another constant column has their ends.

**Two false refusals.** A model tester was refused a cumulative sum over listed months, and `upper(code) AS code`. Only whole numbers had counted as consecutive. Now values are consecutive if the key can
have no other between them, which covers dates, `'2024-01'` and 202401. `upper`, `lower` and `trim` of a stored key are accepted if import stores each listed text in no other case. For free text they stay
refused, since the row `UNKNOWN` would lack the patients with `unknown`. A first version accepted them for a pattern with `allows_other_text`. An independent model tester then got 400 for 800 after an import with `verbatim_columns`, which keeps `e11.9` there.
Earlier snapshots do not state that option, so such a column counts as free text, and needs another alias. See `test_consecutive_months_of_a_constant_table_are_no_bands` and `test_an_entry_lists_the_codes_whose_case_import_has_set`.

**Tests.** `test_an_entry_applies_to_a_key_that_its_output_column_labels` and `test_an_entry_that_names_two_values_is_refused` in `tests/query/test_sql_ambiguities.py`.
