# A request was refused for a filter that every row passes

An independent model tester found it, in checking [the refusal of impossible filters](impossible-keys-and-filters.md). An approved request of 0.4 with
`patient_id NOT IN (SELECT patient_id ... WHERE stay < 0)` was refused with "no row can pass", and `request resubmit` returned the same request without an error.

**Cause.** The check examined every filter below an aggregation, also in a subquery that a row need not match. The search for an equivalent request skipped the check.

**Fix.** The check enters the right side of a join only if the join is inner, or a filter requires its match. An earlier request that fails the check is no equivalent one.

**Cost.** None. A `UNION ALL` with a branch that no row can pass is still refused, since that branch can give only noise.

**Test.** `test_a_filter_that_a_row_can_pass_is_accepted` and `test_a_filter_that_no_row_can_pass_is_refused` in `tests/query/test_sql_ambiguities.py`.
