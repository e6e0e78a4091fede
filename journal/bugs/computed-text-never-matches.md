# A condition on a computed text could never match, and was charged

An independent model tester of the clients was charged for eight conditions that counted 0 without a warning, such as `age_group = 'Adult'` for a `CASE` with `'adult'`, `dayname(day) = 'monday'`,
`code LIKE 'E11%' AND code LIKE 'I10%'` and `code NOT IN ('I10', NULL)`.

**Cause.** [The check of texts](impossible-keys-and-filters.md) read only texts that derive from a stored column, and one test at a time.

**Fix.** `query/analysis/exclusive_texts.py` intersects the texts that a subject can have with all the conjuncts that test it. It reads the filters that every row must pass, and each aggregate's own condition.
A parameter's value is refused, for that run only, if every expression that reads it is a conjunct `text = $name` or `text LIKE $name` that no label or date format passes. `NOT IN` with a NULL is refused like `= NULL`.

**Wrong guess.** The texts of a subject came from the rule for keys, which narrowed them by every filter. That refused `lag(sex) = 'M'` after `sex = 'F'`, and `count_if(sex = 'M')` in a table of women.
Both rules now take a value's texts from the operator that defines it.

**Regressions.** An independent model tester of the first fix found three kinds of valid SQL that it refused.

| SQL | Cause | Correction |
|---|---|---|
| `lower(coalesce(label, 'Other')) = 'other'` above a left join | The operator that defines `label` is below the join, where it is never NULL. | Every column counts as nullable. |
| `($s = 'ed' OR type = 'a') AND ($s = 'ip' OR type = 'b')`, and `$s IN (...)` in two branches of a union | An operand without a column was dropped from its `OR`, or became a subject. | It makes the `OR` undecidable. |
| `first_label = $s OR second_label = $s`, and a warning for `$s = 'all' OR label = $s` | Each label was judged alone. | The rule above, on all uses of the parameter. It replaced an exception for unions. |

**Further spellings.** That tester was still charged for a misspelled label in `sum(CASE WHEN ... THEN 1 ELSE 0 END)`, in a cast, in a named flag, and for `NOT (x IN (..., NULL))`. The check now reads the condition without which an
aggregate's argument is 0 or NULL, and the definition of a flag. A test that only excludes rows, such as `label <> 'Old'`, stays accepted, like that of an impossible stored value.

**Cost.** An approved request of an earlier release with such a condition is refused before its run. A misspelled value of a parameter that is compared with a label inside an `OR` is accepted.

**Tests.** `tests/query/test_exclusive_texts.py`, and `test_a_parameter_must_match_a_text_that_the_sql_writes` in `tests/query/test_unmatched_conditions.py`.

**Flags of 0 and 1.** An independent model tester of SQL showed that a misspelled label in a subquery's flag was charged and counted 0. The check followed only Boolean columns to their definitions, and no aggregate on the right of an outer join.
It now follows any column that an aggregate reads or that a condition requires, as with `flag = 1` or `flag > 0`, through projections, group keys and aggregates. A flag that nothing requires, as in `flag = 0`, only excludes rows,
and stays accepted. The test is `test_a_misspelled_label_in_an_integer_flag_is_refused` in `tests/query/test_exclusive_texts.py`.

**Open.** An independent model tester of that fix was still charged for a product, `flag IN (1)`, `1 = flag` and a window's maximum, which are now followed too. A flag that passes through `UNION ALL` or `lag`, or is a key of the result,
is still accepted. Another branch or a default can give it a value, so that rule would have to examine them all, and it was not built. The test above has the expected failure.
