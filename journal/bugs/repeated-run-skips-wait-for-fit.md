# A repeated plain run skips its wait for a fit (open)

**Found by** an independent model tester of the core. It is a gap of [protecting fits from plain runs](plain-run-takes-budget-of-fit.md). In 0.4 no plain run waited.

**Symptom.** A keyed run of 0.3 waited behind a fit of 1, with 1.05 left. Its client was killed, and the call was repeated. It completed at once, and the fit left out that hospital after it had paid 0.5.

**Cause.** The hub takes a run's reservation as proof of a finished wait. The repetition first submits the run directly, and finds the reservation of the waiting call, which lasts for 15 s after a kill.

**Options.** These were judged by reading, and none was built.

- The submission could state that its wait has finished. That is the likely fix. It adds a field to `SubmitRun` and to the log's `Admission`, and makes [concurrent copies](concurrent-copies-use-up-attempts.md) collide more often.
- The hub could refuse any reserved run past a fit's spare epsilon. That amount is only a lower bound, so it would also refuse runs whose check has passed.
- The client could wait under another key. The run's own reservation would then get a new rank, and need a wait of its own.

**Test.** `test_repeated_plain_run_takes_nothing_that_a_fit_has_reserved` in `tests/promises/test_wasted_charges.py` is the expected failure.
