# A hospital's restore, and later the hub's, lost a run with a reserved debit

Found by an independent model tester of reboots.

**Symptom.** `resume_run` raised `NotFoundError`, and epsilon 2 stayed reserved.

**Cause.** A restored hospital fetches its runs from the hub, but dropped a record with neither a closure nor a partial. An interrupted run has neither.

**Fix.** It also stores a record whose signed run it lacks.

**Test.** `test_a_restored_hospital_returns_an_interrupted_run_to_a_restored_hub`.
