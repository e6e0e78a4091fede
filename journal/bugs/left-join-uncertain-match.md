# A left join treated a match that only noise selected as certain

**Found by** an independent model tester of the interval fixes.

**Symptom.** With `cells a LEFT JOIN (SELECT * FROM cells WHERE n >= 100) b` over cells of 99, `COALESCE(b.n, 0)` covered
in 60% of rows, and `b.age IS NULL` had no interval.

**Cause.** The join widened only unmatched rows, and only their noised columns.

**Fix.** If a left row has no certain match, all its right columns may be NULL. If it may match another row, their
bounds also hold every value of the right table.

**Cost.** A public column of the right table can now have an interval.

**Test.** `tests/aggregator/test_join_intervals.py`: `test_interval_covers_an_uncertain_match_of_a_left_join`.
