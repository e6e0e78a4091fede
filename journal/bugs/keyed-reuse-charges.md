# `run submit --reuse` with a new key charged a hospital, or lost one from the result

**Found by** an independent model tester of the clients' fixes.

**Symptom.** After an incomplete run, the command charged the excluded hospital. After a complete one, with a hospital paused, it printed 173 for a
stored 448, and the key stayed bound to that run.

**Cause.** The [first fix](reuse-leaves-key-unbound.md) bound the key by a new run with reuse. Its wrong guess was that such a run is free and equal to the stored one.
It is neither if a hospital was excluded, is absent, or has lost its values.

**Fix.** No chargeable run is submitted. The key gets a check, which no hospital debits and no list shows, and whose signed document names the earlier run.
A later submission of the key gets that check from the hub, and returns the run that it names. The result directory keeps a copy.
At first only that directory had the binding, so another machine paid for a new run after an import.

**Tests.** `test_keyed_reuse_of_an_incomplete_run_charges_nobody` in `tests/promises/test_wasted_charges.py`, and the tests of bound keys in `tests/cli/test_interrupted_spending.py`.
