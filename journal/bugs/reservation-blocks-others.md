# A reservation that could never become a debit refused the fits and margins of others

**Found by** an independent model tester of the fixes to charges. The [ordering of checks](steps-pass-a-limit.md) caused it.

**Symptom.** A researcher's request was revoked and had no run left, and her cap was 0. She renewed a reservation of 100 runs.
With 9.9 of 10 left, another researcher's margin and fit raised `OverloadedError` after 26 s.

**Cause.** The hub checked only that the request was integrated, and each epsilon by itself.

**Fix.** A reservation is one run, or the last rounds of one fit, and later rounds need the first. Others count only as many
reservations as `max_runs` has left, none at a hospital that has revoked, and no more than the caps allow.
A researcher can still reserve what she may really spend.

**Test.** `tests/hub/test_reservations.py`, and the open debits of `tests/owner/test_affordability.py`.
