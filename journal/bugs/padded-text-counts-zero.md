# A text that import never stores was charged, and counted 0

An independent model tester of the clients found it. `procedure_code = $code` gave 0 for 1,340 with `'99213 '` or `'99213.0'`, without a warning. Such values come from a padded
column or from floats.

**Cause.** The check skipped a column without `values` or a `pattern`, and took a column that allows other text to allow any. Import trims every text, and removes such a code's decimals.

**Fix.** A padded text is refused if no trimmed text passes through the SQL's functions to match it, so `left(code, 3) = 'AB '` and `<> ' '` stay valid. An equality with four or more digits
and zero decimals is refused too. In a list with matching values, either gets a warning.

**Test.** `test_an_unmatched_condition_is_refused` and `test_a_parameter_that_import_would_change_is_refused` in `tests/query/test_unmatched_conditions.py`.

**A regression of this fix.** A further model tester had 250 patients with the morphology code `8140.0` in a verbatim column. The refusal advised `'8140'`, which counted 0. A column that
the schema declares verbatim is no longer checked. A hospital's mapping is not public, so the refusal now also names `LIKE`. See `test_a_verbatim_code_may_end_with_a_zero_fraction`.

A column that only a mapping made verbatim stayed refused. An import now states it in the published schema, and keeps the operator's as `declared_schema`, from which the next import starts. Turning the refusal
into a warning was rejected, since `'99213.0'` from a column of floats would be charged again. A dataset of an earlier import needs `LIKE` until it is imported again, and that import reports a changed
schema, which excludes it from no run. See `tests/data/test_verbatim_columns.py`.
