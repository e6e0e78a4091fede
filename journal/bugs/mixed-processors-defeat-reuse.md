# Replicas with different processors charged equal shared runs again

Found by an independent model tester who followed earlier leads.

**Symptom.** Asking 24 questions three times charged 24, 14 and 10 runs, where 24, 0 and 0 were due.

**Cause.** The engine's version covers the processor's rounding, so that one noise never meets two exact values. A draw was stored under its worker's
version, and searched under the leader's.

**Fix.** The version has two halves. The noise depends on both, and a question only on the software's, since a stored draw is never computed again.

**The first fix was incomplete.** A run that was split over replicas that round differently got a wholly random version, so its draw was not found again.
It now keeps the software's half if all parts have it. The other half stays random, since another division of the parts could give other exact values.

**Test.** `test_a_value_from_a_machine_that_rounds_otherwise_is_reused`, `test_a_value_from_parts_of_machines_that_round_differently_can_be_reused`, and
`tests/engine/test_engine_version.py`.
