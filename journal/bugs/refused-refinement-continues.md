# A keyed margin whose refinement was refused paid for a further step when it was repeated

**Found by** an independent model tester of the core.

**Symptom.** The budget fell during the probe, so the call returned the probe, at 0.0625. After the budget had risen, the same call returned another run, and the total was 0.2593.

**Cause.** The client recorded the end of a call only for a limit that its plan had foreseen.

**Fix.** A final refusal of a step ends the call too. After an overload or a lost hospital, a repetition still continues it.

**Test.** `test_keyed_margin_whose_refinement_was_refused_stays_ended` in `tests/promises/test_wasted_charges.py`.
