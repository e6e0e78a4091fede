# A client's open runs counted against the caps of other requests

**Found by** an independent model tester of the clients' fixes.

**Symptom.** With one hospital paused, margin runs of four requests each waited for the previous one's deadline, although all fitted.

**Cause.** The total of the open runs was added to every limit of the new run.

**Fix.** An open run keeps its request's pricing, and counts only against the caps and the part of the budget that it uses.

**Rejected.** Ending the wait at the client's timeout would fail a run that only has to wait for a fit.

**Test.** `test_open_run_uses_no_cap_of_another_request` in `tests/promises/test_wasted_charges.py`.
