# Intervals ignored that noise chose the ranks, partitions and neighbors of cells

**Found by** an independent model tester of the clients. The case after a noised filter was already in
review-of-answers.md.

**Symptom.** The total of the top 10 cells, `SUM(n) OVER (ORDER BY n DESC)` and `SUM(n) OVER (PARTITION BY n > 40)` were
covered in 0 of 40 runs.

**Cause.** The estimates alone decided every order and partition, and the compiler's refusal missed these shapes.

**Fix.** Ranks have bounds from the enclosures of their sort keys. A frame that noise cannot change keeps its narrow
interval, and any other may be any subset of its partition. Refusing more SQL would not have helped the requests that
are already approved.

**Cost.** Such an interval is wide: from 0 to the total, for a running sum of cells whose order is unknown.

**Test.** `tests/aggregator/test_interval_coverage.py`: `test_interval_covers_a_nonlinear_expression` and
`test_selection_that_noise_cannot_change_keeps_the_interval_of_its_cell`.
