# A subquery over noised cells made every interval infinite

**Found by** a model's test for join-on-maximum-interval.md. No release had this bug.

**Symptom.** `SELECT age, n FROM cells WHERE age IN (SELECT age FROM cells WHERE n > 10)` gave both columns, even the key,
infinite intervals.

**Cause.** The compiler lowers a subquery to a left join, grouped by the left row's number. Every aggregate over uncertain
rows was unbounded, including those that only copy the left columns.

**Fix.** Such a group keeps the bounds of the left columns, and widens an aggregate only in rows with uncertain matches.

**Cost.** None measured. In a row that may have further matches, the subquery's own aggregate stays unbounded.

**Test.** `tests/aggregator/test_join_intervals.py`: `test_subquery_keeps_finite_intervals_and_exact_keys` and
`test_certain_maximum_keeps_the_interval_of_its_cell`.
