# `run submit --reuse` with a new key charged a hospital, or lost one from the result

**Found by** an independent model tester of the clients' fixes.

**Symptom.** After an incomplete run, the command charged the excluded hospital. After a complete one, with a hospital paused, it printed 173 for a
stored 448, and the key stayed bound to that run.

**Cause.** The [first fix](reuse-leaves-key-unbound.md) bound the key by a new run with reuse. Its wrong guess was that such a run is free and equal to the stored one.
It is neither if a hospital was excluded, is absent, or has lost its values.

**Fix.** No run is submitted. The result directory records that the key names the earlier run, and `submit_run` and `is_key_used` read that record. If it cannot
be written, the command refuses.

**What remains.** Another machine does not know the binding. There the same command is free until an import, and then pays for a new run.

**Tests.** `test_keyed_reuse_of_an_incomplete_run_charges_nobody` in `tests/promises/test_wasted_charges.py`, and the tests of bound keys in `tests/cli/test_interrupted_spending.py`.
