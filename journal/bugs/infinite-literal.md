# DATE 'infinity' was NULL, which emptied a cohort

**Found by** an independent model tester of the clients. `COALESCE(death_date, DATE 'infinity') > DATE '2020-12-31'`
gave 0 for 190.

**Cause.** All values are finite, and an explicit cast of a literal was not checked.

**Fix.** A literal infinity or NaN, as a date or a number, is refused. It can change a release, so it applies from
[version 3](../statistic-version-3.md).

A second model tester showed that `1e999` and a text from a constant table still passed. The check now covers every
public value of a cast's argument.

**Cost.** None.

**Tests.** The template `literals` in `tests/query/test_sql_shapes.py`.
