# COALESCE of patient ids after two full joins lost patients

**Found by** an independent model tester of SQL. `COUNT(DISTINCT COALESCE(a.patient_id, c.patient_id))` gave 350 for
420.

**Cause.** The hidden column that stands for the `COALESCE` took the left key alone for matched rows, although an
earlier outer join can make it NULL. Besides, an unqualified column of `USING` was matched with the hidden column of
an earlier join.

**Fix.** A nullable left key is coalesced with the right one, and only qualified names use the hidden column. It can
change a release, so it applies from [version 3](../statistic-version-3.md).

**Cost.** Grouping by such a `COALESCE` is refused if it can be NULL.

**Tests.** The template `outer joins` in `tests/query/test_sql_shapes.py`.
