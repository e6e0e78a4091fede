# The difference of two small groups' means had the interval (0, 0)

**Found by** independent model testers of the clients and of studies.

**Symptom.** Where neither group could be told from empty, a difference had the interval (0, 0), and a ratio (1, 1). So
had `p * (1 - p)` for one such group: (0, 0).

**Cause.** Such a mean took its lower bound in even replicates and its upper bound in odd ones. Two means therefore
cancelled, and no replicate had a value in between.

**Fix.** Every replicate of such a mean is its whole range, and expressions use interval arithmetic. A quantile's bin
and the rounding of a mean, which also took one end each, are ranges too.

**Test.** `tests/aggregator/test_interval_coverage.py`: the cases of `test_interval_covers_a_nonlinear_expression` on
small cells.
