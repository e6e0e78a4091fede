# A Gaussian refinement did not wait for earlier checked runs

**Found by** an independent model tester of the core.

**Symptom.** A cap had room for 1.4 increments. Of two concurrent refinements, one was declined after the other hospital had paid 0.189. A refinement during a fit made the fit lose the hospital.

**Cause.** A check waited only if the run's full price fitted now. Otherwise it asked the hospital, which knows no reservation.

**Fix.** If only an increment can fit, and earlier runs lower that limit, the client asks the hospital first. The hospital now answers `free` if it needs no new draw. Any other affordable run waits for those runs.

**Cost.** Such a run takes one more check, and waits even if both increments fit.

**Rejected.** Waiting without that question would serialize the free repetitions of a shared question at a hospital near its limit.

**Test.** `test_refinement_waits_for_an_earlier_run_unless_it_is_free` in `tests/promises/test_wasted_charges.py`.
