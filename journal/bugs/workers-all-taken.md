# Costly runs, large results or one approval took every worker

Found by independent model testers of histories and of limits.

**How it showed.** Another researcher's count missed its deadline beside three costly runs, behind 600 runs of 100,000 values, and
after the approval of 110 slow regular expressions.

**Cause.** A job over 4 s was checked only against its own quarter of the workers. The fair share counted only scans, not noise
and sealing. A slow compilation was hedged on up to three workers, and then planned in advance on all.

**Fix.** A long job has to fit every share that applies to it. A researcher is charged for the whole job; the time outside the
scan does not depend on the data. Her further compilations, their hedges and planning in advance start only within the long jobs'
two thirds.

A researcher's first compilation still always started, so those of several researchers took every worker. Every task now compiles for at most 0.4 s of CPU time.
One that needs longer is repeated on a quarter of the workers. No signal interrupts DuckDB while it binds a statement, which took
9 s for 500 patterns, so patterns are checked eight at a time.

An independent model tester found that a list of 2,000 codes, which compiles in 0.8 s, then missed its deadline behind one approval that took a minute. So a
compilation first gets 4 s as an ordinary long job.

**Cost.** A slow compilation wastes 0.4 s on each replica. One of over 4 s also wastes those, and waits for the other such ones, which can pass a first run's deadline.

**Tests.** `tests/owner/test_worker_shares.py` and `tests/owner/test_worker_limits.py`.
