# Concurrent calls with one idempotency key used up each other's attempts

**Found by** an independent model tester of the core. It was a regression of [committing the request for a reservation](failed-attempt-hides-reservation.md).

**Symptom.** During a fit near a limit, 10 calls for each of 6 keys ran together. In three trials, 0, 17 and 10 of the 60 raised `UnavailableError`.

**Cause.** Each refusal of one call makes the attempts of the others stale, and a client made only 5 attempts.

**Fix.** It makes up to 100. Each further attempt follows a reply of the hub, so an outage is reported as soon as before. None of 180 calls then failed.
Far more concurrent calls with one key can still reach the limit, and repeating them is safe. Such calls also [skipped the wait for the fit](repeated-run-skips-wait-for-fit.md), with either limit.

**Test.** `test_a_submission_outlasts_the_refusals_of_concurrent_copies` in `tests/hub/test_refused_runs.py`.
