# `run submit` called a repetition safe without its key, and `--reuse` overrode a key

**Found by** an independent model tester of the clients.

**Symptom.** After an outage during the wait, the repeated command was charged again. A repeated key with `--reuse`
returned another run's values.

**Cause.** Only the submission added the key to its error, and a signal printed none. The search for an earlier run
never looked at the key.

**Fix.** The command generates the key, and prints it for any outage or signal from the submission to the result. A key
that has a run comes before any offer.

**Test.** `tests/cli/test_paid_runs.py`: the tests of advice and of the repeated key.
