# The interval of a row joined on a noised maximum missed its count

**Found by** an independent model tester of the interval fixes.

**Symptom.** `JOIN (SELECT MAX(n) AS largest FROM cells) ON n = largest` over 366 cells of 10 covered in 0 of 40 runs.

**Cause.** Intervals widen with the number of rows that noise could have selected (selected-row-intervals.md). An
equality join counted only the pairs whose estimates were equal.

**Fix.** It counts the pairs whose keys have overlapping enclosures, by sorting, without building them.

**Cost.** Wider intervals where the selection is uncertain. A clear maximum keeps its interval.

**Test.** `tests/aggregator/test_join_intervals.py`: `test_interval_covers_the_row_that_a_noised_equality_selects`.
