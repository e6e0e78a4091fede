# A survival curve missed a filter on a second copy of its time

An independent model tester of the [first fix](life-table-with-lost-times.md) left this lead. `WHERE id IN (SELECT id FROM stays WHERE month < 3)` dropped every patient with a later time,
and the estimate had no notice. So did `NOT IN`, `EXISTS`, a join with the filtered copy, and a `HAVING` that repeats the aggregate.

**Cause.** The trace examined only the `SELECT`s that compute the key, and took two terms for one only within one `SELECT`. It also read the condition of an anti join as if it were not negated.

**Fix.** `inference/time_copies.py` lists every test that selects the table's rows, with its polarity, through subqueries, joins and `EXCEPT`. It numbers values, so that two aggregates
with equal arguments and row conditions are one. A stored column is a copy only if nothing keeps it in another row, so a cohort with an earlier short stay is still accepted.

**Limit.** A filter on another value that depends on the time, such as the number of visits, is a choice of cohort, and SQL alone cannot tell it from a baseline criterion.

**Tests.** `test_life_table_with_lost_times_is_refused` and `test_a_subquery_that_drops_no_later_time_is_accepted` in `tests/inference/test_estimator_inputs.py`.
