# Reading a paid result raised RecursionError

**Found by** an independent model review. `run wait` failed on 48 chained `SELECT`s over the cells.

**Cause.** The compiler and the worker raised the recursion limit, but a process that only combined partials did not.

**Fix.** The aggregator raises it too.

**Cost.** None.

**Tests.** `tests/aggregator/test_deep_output_plan.py`.
