# A rolling restart failed a lone costly run

Found by independent model testers of histories and of operations.

**How it showed.** A run that is padded to 12 s missed its 30 s deadline when two leaders were restarted 9 s apart.

**Cause.** A leader that got SIGTERM dropped its padded jobs, and the next one started from zero.

**Fix.** It starts no long job that would end later, and finishes the started ones before it transfers the leadership. Short jobs continue
meanwhile.

**Cost.** Stopping a leader takes up to 61 s, so `cluster stop` waits 70 s before it kills a node. A job with over a minute left
is still repeated.

**Test.** `test_leader_finishes_a_started_long_job_before_it_stops` in `tests/owner/test_queued_runs.py`.
