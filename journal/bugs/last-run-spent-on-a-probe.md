# A relative margin spent the last of `max_runs` on a second probe

**Found by** an independent model tester of the clients.

**Symptom.** With `max_runs = 2` and an affordable target of 15%, 10 of 10 calls ended at 18 to 22%, with a quarter of the allowed epsilon and no run left.

**Cause.** The plan knew the epsilon that was left, but not the runs.

**Fix.** The last run that `max_runs` allows is planned as a final one: for the far end of the latest interval, or at the largest epsilon if that interval includes 0.

**Test.** `test_the_last_run_is_no_probe` in `tests/privacy/test_accuracy_first.py`.
