# More memory could give a node fewer workers

Found by a model that read the fix of the [memory bound](memory-failure-reveals-patient.md).

**How it showed.** On 8 cores, 6.8 GiB gave 6 workers and 7.2 GiB gave 1.

**Cause.** The default left 6 GiB for the first worker if any count could, and otherwise ignored that aim.

**Fix.** A node has two workers until a third leaves the first its 6 GiB. One worker per GiB is monotonic too, but a machine with 8 GB would refuse the widest plans.

**Cost.** A node with 3 to 6.8 GiB has two workers where it had 3 to 6, and so runs wider plans. One with 6.9 to 7.3 GiB refuses the very widest unless `worker_count` is 1.

**The same mistake elsewhere.** After an engine error, DuckDB was given the limits of a worker with 8 GiB, whatever the worker's share. It now gets that share.

**Tests.** `tests/owner/test_worker_limits.py` and `tests/engine/test_error_recovery.py`.
