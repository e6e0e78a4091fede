# A condition on a computed text could never match, and was charged

An independent model tester of the clients was charged for eight conditions that counted 0 without a warning, such as `age_group = 'Adult'` for a `CASE` with `'adult'`, `dayname(day) = 'monday'`,
`code LIKE 'E11%' AND code LIKE 'I10%'` and `code NOT IN ('I10', NULL)`.

**Cause.** [The check of texts](impossible-keys-and-filters.md) read only texts that derive from a stored column, and one test at a time.

**Fix.** `query/analysis/exclusive_texts.py` intersects the texts that a subject can have with all the conjuncts that test it. It reads the filters that every row must pass, and each aggregate's own condition.
A parameter's value is compared with labels and date formats by the existing check, which refuses only that run. `NOT IN` with a NULL is refused like `= NULL`.

**Wrong guess.** The texts of a subject came from the rule for keys, which narrowed them by every filter. That refused `lag(sex) = 'M'` after `sex = 'F'`, and `count_if(sex = 'M')` in a table of women.
Both rules now take a value's texts from the operator that defines it.

**Cost.** An approved request of an earlier release with such a condition is refused before its run. A parameter is not compared with the labels of a query that has a union, since the optimizer
copies the filter to branches that lack the label.

**Tests.** `tests/query/test_exclusive_texts.py`, and `test_a_parameter_must_match_a_text_that_the_sql_writes` in `tests/query/test_unmatched_conditions.py`.
