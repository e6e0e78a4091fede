# `run submit --reuse` left its idempotency key unbound

**Found by** an independent model tester of the clients.

**Symptom.** After an import, the same command with the same key paid for a new run, and printed 334 for 62.

**Cause.** The command showed an earlier run, and never submitted the key.

**Fix.** With a key, it submits a run that reuses the earlier values, which is free and binds the key at the hub. It
shows the earlier run itself only if `max_runs` leaves no run, so that no repetition can pay.

**Cost.** That run counts toward `max_runs`, and a hospital that the earlier run excluded is charged once.

**Rejected.** A local record of the key would not hold on another machine.

**Test.** `test_key_is_bound_although_an_earlier_run_is_reused` in `tests/cli/test_interrupted_spending.py`.
