# After one failed attempt, a plain run never took the reservation that the hub asked for

**Found by** an independent model tester of the fixes to charges. It was a regression of [protecting fits from plain runs](plain-run-takes-budget-of-fit.md).

**Symptom.** The hub restarted during a fit. A plain run then raised "hub is unavailable" after 30 s, although the hub was healthy.

**Cause.** The hub asked for a reservation with `OverloadedError`, which a client raises only if every attempt was refused.

**Fix.** It is a `ConflictError` that the hub commits under the run's id, like the other refusals that depend on state. It so holds for every copy, and the client acts on it at once. The same run took 1.3 s.

**Cost.** The submission after the reservation needs a new attempt, which takes two more commits.

**Test.** `test_runs_past_the_spare_epsilon_of_a_fit_need_a_reservation` in `tests/hub/test_reservation_gaps.py`.
