# Replicas with different processors charged equal shared runs again

Found by an independent model tester who followed earlier leads.

**Symptom.** Asking 24 questions three times charged 24, 14 and 10 runs, where 24, 0 and 0 were due.

**Cause.** The engine's version covers the processor's rounding, so that one noise never meets two exact values. A draw was stored under its worker's
version, and searched under the leader's.

**Fix.** The version has two halves. The noise depends on both, and a question only on the software's, since a stored draw is never computed again.

**Open.** A run that is split over replicas that round differently still gets a wholly random version, so its draw is not found again. Keeping the software's
half there should fix it, and was not tried. `test_a_value_from_parts_of_machines_that_round_differently_can_be_reused` is expected to fail.

**Test.** `test_a_value_from_a_machine_that_rounds_otherwise_is_reused`, and `tests/engine/test_engine_version.py`.
