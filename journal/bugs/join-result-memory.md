# Reading an aggregate over a large join took over 3 GiB

**Found by** an independent model tester of the interval fixes. No release had this bug.

**Symptom.** A histogram of 111 ages, smoothed over `range(1100)`, took 3,265 MiB to read, against 741 MiB in 0.2.

**Cause.** The number of replicates followed an estimate of the join's size that ignored constant tables, and bounds
need several arrays where 0.2 needed one.

**Fix.** A plan with a join first runs with the fewest replicates, which gives its real size. It runs again with more
only if that size allows them.

**Cost.** A small join runs twice. A large one has 78 replicates, so the ends of its intervals vary more.

**Test.** `tests/aggregator/test_join_intervals.py`: `test_memory_of_a_join_with_a_constant_table_is_bounded`.
