# A snapshot's `verify` missed faults that give wrong results

Found by the model-written [independent checks](../independent-checks.md).

**How it showed.** With recomputed hashes, a false `is_unique` passed and gave wrong results. Set bits past a bitmap's end passed,
and failed at execution.

**Cause.** `verify` checked ranges and copies, but not every property that the engine assumes. Reading the engine showed two more:
the order of a patient's rows, and that each partition of an index has exactly its rows.

**Fix.** It checks the flags of identifiers, the order column, the padding after each array, and each partition against the
schema's index and the column. The engine also no longer reads those flags.

**Cost.** `node check` sorts each identifier and each index once.

**Test.** `tests/data/test_forged_snapshots.py`.
