# SQL that mixed patients through an outer or ASOF join was answered as other SQL

**Found by** an independent model tester of SQL. Two tables that only the `ON` of a later left join tied together gave
600 for 1,200. A constant table `ASOF JOIN` visits gave 600 for 3.

**Cause.** Every `ON` counted as a link between the tables that it names, although an outer or anti join keeps the
rows that fail it. And the sides of an inner join with a constant table were swapped even for `ASOF`, which is not
symmetric.

**Fix.** A left or anti join ties only its own table, and a right or full join ties no kept table to the outer row.
`COALESCE(b.patient_id, outer.patient_id)` is no link either. The `ASOF` join is refused. It can change a release, so
it applies from [version 3](../statistic-version-3.md).

**Cost.** Such SQL is refused.

**Tests.** The templates `links in ON`, `correlation in ON` and `nearest match` in `tests/query/test_sql_shapes.py`.
