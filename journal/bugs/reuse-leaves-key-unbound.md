# `run submit --reuse` left its idempotency key unbound

**Found by** an independent model tester of the clients.

**Symptom.** After an import, the same command with the same key paid for a new run, and printed 334 for 62.

**Cause.** The command showed an earlier run, and never submitted the key.

**Fix.** The hub and the result directory record that the key names the earlier run. The first fix submitted a run with reuse
instead. [That could charge a hospital](keyed-reuse-charges.md), and was undone.

**Test.** `test_key_is_bound_although_an_earlier_run_is_reused` in `tests/cli/test_interrupted_spending.py`.
