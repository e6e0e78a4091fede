# An interrupted refinement called a repetition safe, although none could end it

**Found by** an independent model tester of the core.

**Symptom.** The hub was restored during a refinement of a relative margin. With every node healthy, 5 of 5 repetitions raised `UnavailableError`, so a retry loop never ended.

**Cause.** The client turned every `ConflictError` of an admitted step into `UnavailableError`. After a known loss, only `resume_run` continues a run.

**Fix.** A step that is interrupted, or whose result is lost, raises `ConflictError`, as a probe or a plain run does. The message names `resume_run` and the call's key.

**Test.** `test_refinement_that_a_restore_has_interrupted_asks_for_its_resumption` in `tests/promises/test_margins_without_hospital.py`.
