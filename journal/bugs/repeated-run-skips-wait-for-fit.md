# A repeated plain run skipped its wait for a fit

**Found by** an independent model tester of the core. It is a gap of [protecting fits from plain runs](plain-run-takes-budget-of-fit.md). In 0.4 no plain run waited.

**Symptom.** A keyed run of 0.3 waited behind a fit of 1, with 1.05 left. Its client was killed, and the call was repeated. It completed at once, and the fit left out that hospital after it had paid 0.5.

**Cause.** The hub took a run's reservation as proof of a finished wait. The repetition first submits the run directly, and found the reservation of the waiting call, which lasts for 15 s after a kill.

**Fix.** A direct submission states that it has not waited, and the hub then treats it as a run without a reservation. After the refusal, the repetition joins the reservation and waits at its rank.

**Cost.** `SubmitRun` and the log's `Admission` have one more field. Each repetition during the wait takes a refused commit or two, which makes [concurrent copies](concurrent-copies-use-up-attempts.md) stale.
With 10 copies of each of 6 keys during a fit, no call failed in six trials, five of them with a fault.

**Rejected.** The hub could refuse any reserved run past a fit's spare epsilon. That amount is only a lower bound, so it would also refuse runs whose check has passed.
The client could wait under another key. The run's own reservation would then get a new rank, and need a wait of its own.

**Tests.** `test_repeated_plain_run_takes_nothing_that_a_fit_has_reserved` in `tests/promises/test_wasted_charges.py`, and `test_reservation_admits_only_a_submission_that_has_waited` in `tests/hub/test_reservation_gaps.py`.
In the tester's script, the fit is now whole after both a killed and a concurrent call.
