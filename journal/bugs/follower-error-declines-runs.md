# One follower's clock jump made its hospital decline valid runs

Found by an independent model tester of the core.

**How it showed.** With one follower's clock past the certificates' expiry, 157 of 1,200 runs were declined as `invalid_run`.

**Cause.** The scheduler took any replica's error as the job's outcome, unless it was `UnavailableError`.

**Fix.** An error of any kind is repeated on another replica, and counts only when a majority of those that can compute the job
have failed.

**Cost.** An invalid run or request is checked twice.

**Test.** `test_error_of_one_replica_fails_no_run` in `tests/owner/test_worker_shares.py`.
