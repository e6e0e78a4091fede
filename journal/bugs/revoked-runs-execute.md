# Queued runs of a revoked request kept executing

Found by an independent model tester of limits.

**How it showed.** 60 s after a revocation, 95 of 100 runs were still open. Each held a worker for 12 s before it was declined,
and another researcher's run missed its deadline. None was released.

**Cause.** The revocation was checked before a run was queued, and again only at its debit.

**Fix.** After each batch of applied commands, the driver cancels the work of revoked requests, and it accepts no more for them.
The runs are then declined as `revoked`. A scan that has started keeps its worker for its padded time.

**Cost.** One lookup per request with queued work, for each batch of commands.

**Test.** `test_revocation_ends_the_queued_runs_without_executing_them` in `tests/owner/test_queued_runs.py`.
