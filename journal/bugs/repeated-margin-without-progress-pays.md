# A repeated relative margin that had ended as `no_progress` paid for more steps

**Found by** an independent model tester of the core. It was a regression of [continuing past a constant margin](refinement-stops-on-a-plateau.md).

**Symptom.** After the budget had risen, 11 of 12 such calls were charged again when repeated with their idempotency key, up to epsilon 19.3, and returned another run.

**Cause.** `no_progress` had come to depend on the affordable epsilon, but the client recorded the end of a call at the hub only for `unaffordable` or a refusal.

**Fix.** It records the end for `no_progress` too. None of 150 repeated calls was then charged.

**Cost.** Such a call binds one more key, which is free. A repetition by a client without the stored report returns the same run, but states `unaffordable` as the reason.

**Test.** `test_keyed_margin_without_progress_stays_ended` in `tests/promises/test_wasted_charges.py`.
