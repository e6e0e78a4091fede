# A survival curve missed a limit that SQL sets through other rows

An independent model tester found three forms: `NOT EXISTS` of a later visit, `HAVING max(x)` beside `arg_min(x, ...)`, and an inner join with the events of a window. Each drops the patients with a
later time, and the estimate had no notice.

**Cause.** [The check of the syntax](time-filter-check-depends-on-spelling.md) looks for a test of the time. These test another value, which bounds the time only because an aggregate or a subquery covers its row.

**Fix.** The author's client evaluates the bound plan for one abstract patient, whose start and end rows are as far apart as the schema allows. If a condition certainly fails for her, and need not fail
for another distance, the request records the key in `limited_keys`, and the estimators refuse it. The rule names no form of SQL. `inference/patient_terms.py` turns joins, subqueries, windows and copies of
a CTE into aggregates over rows, and `inference/limited_keys.py` knows two facts: an aggregate bounds each row that it covers, and no row of a kind precedes the earliest.

The same work removed false refusals from the check of the syntax. DuckDB now evaluates the test of a flag, which replaced separate rules for `IN`, `IS DISTINCT FROM` and comparisons, and covers `LIKE`. A filter below
`max(date - start)`, or below the row number of the last date, only censors, unless both dates are in one stored row. `SELECT * REPLACE` is resolved. A `NOT LIKE` was negated twice.

The table in `tests/inference/life_tables.py` crosses 15 ways to compute a time with 24 limits and 25 valid criteria, and has some single forms. It was begun before the fix, and both versions ran on all of it.

| Life tables | Before | After |
|---|--:|--:|
| Invalid and accepted, of 370 | 293 | 0 |
| Valid and refused, of 392 | 79 | 0 |

The fix was developed on that table. A fresh one of 92 cases then showed 3 regressions, 6 older false refusals and 6 misses, all since corrected. The analysis also ran on every numeric column of 2,354 shipped
and generated statistics, without an error, in at most 0.08 s each.

| Rejected by argument | Reason |
|---|---|
| Running the SQL on synthetic patients whose follow-up is stretched | They must pass any cohort's criteria, or nothing is found. Moving a last visit out of a study period also drops a patient with `last > first`, which is valid. |
| Replacing the check of the syntax | A request of an earlier release has no record, and a result has no schema to bind with. |

**Wrong guess.** At first every date that a key rises with counted as an end. `greatest(last, admitted)` and `admitted + stay` would then have been refused for a cohort that was admitted within a year, which limits no time.
The first evaluation of flags also looked through `sum(flag) > 0`, and refused it as a filter on each row.

**Cost.** A submission with two counts by a number binds its SQL once more. The median check of the table's requests rose from 0.04 to about 0.07 s.

**Earlier requests.** A request of a release before 0.5 has no record. The estimator first bound its SQL with the shipped schemas only, so a limit stayed unnoticed if it read a column that none of them has.
An independent model tester pointed out that a result must be readable without the hub, but may use it. The client now fetches the datasets' schemas when it reads such a result, and stores them beside it. A catalog's query has them already.
If no fetched or shipped schema binds the SQL, the estimator refuses, and says to read the result again. The table stays readable.

That costs one call, or 1 s for each read while the hub is down and the schemas are not stored. It also refuses a valid earlier table over its own columns whose datasets are all gone, or whose SQL the compiler now refuses.

**Limits.** A condition that drops only some of the later patients was not noticed until [the check required a proof](life-table-check-fails-open.md), as in `died OR NOT EXISTS (...)`. An attempt refused each undecided `OR` with an operand that certainly fails. It found that form, and refused
two of four cohorts without a limit on the time, such as "died within a year, or observed for longer" from two OMOP tables. Those are the more common, so it was dropped. A criterion such as no later
cancer diagnosis is a choice of cohort, as [before](life-table-filter-on-a-copy.md), and so is a limit on the rows of another table than the time's.

**Tests.** `tests/inference/test_limited_keys.py`, and `test_an_earlier_life_table_gets_and_keeps_the_schemas_of_its_run` in `tests/inference/test_fits.py`.
