# A relative margin with a used key paid again once a limit had risen

**Found by** an independent model tester of the clients.

**Symptom.** A keyed relative margin stopped as `unaffordable` after 0.006. A data owner raised a cap, and the same command spent 0.33 and printed another run.

**Cause.** A repetition replays the earlier steps and plans on with today's limits. Nothing told an ended call from an interrupted one.

**Fix.** A call that a limit ends [binds a key](keyed-reuse-charges.md) to its last step before it returns. A repetition that finds this key adds no step, on any machine.

**Cost.** Such a call takes one more commit at the hub. Going on after a limit has risen needs a new key, and with Gaussian noise pays only the added rho.

**Test.** `test_keyed_margin_that_a_cap_has_ended_stays_ended` in `tests/promises/test_wasted_charges.py`.
