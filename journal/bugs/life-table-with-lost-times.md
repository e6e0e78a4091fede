# A survival curve accepted a life table that had lost times

Found by independent model testers of studies. With `ORDER BY year LIMIT 5`, five-year survival was 0.103 for 0.640. A join, `QUALIFY`
or `CASE` over the cells did the same, and so did `WHERE years <= 2` on the patients.

**Cause.** The check listed one forbidden form, a filter on the cells that reads the key.

**Fix.** The estimator now knows the cell behind each row, and each curve must have every released value of the time key. A time that
the SQL makes NULL is refused. A filter on the patients leaves no trace in a release, and a result has no schema to compile with, so
`inference/time_filters.py` follows the key through the syntax tree. It allows a lower limit, a test for NULL and a comparison with
another value of the patient, and refuses every other test of the time.

**Wrong guess.** An earlier attempt matched sqlglot's classes for `least`, `nullif` and aggregates. The project's parser gives every function
as `Anonymous`, so none of those branches ran.

**Cost.** The same SQL is a valid histogram, so its request is accepted. Later fixes cover [a second copy of the time](life-table-filter-on-a-copy.md), and
[the refusal before a charge](estimators-refuse-after-the-charge.md).

**Test.** `test_life_table_with_lost_times_is_refused` and `test_complete_life_table_is_accepted` in `tests/inference/test_estimator_inputs.py`.
