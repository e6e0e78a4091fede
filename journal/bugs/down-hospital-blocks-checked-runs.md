# While one hospital was down, its open runs refused every margin and fit that named it

**Found by** an independent model tester of the fixes to charges. The [ordering of checks](steps-pass-a-limit.md) caused it.

**Symptom.** Another researcher had 25 repetitions of a shared question open, with a deadline of an hour. They were free in the end.
A margin and a fit raised `OverloadedError` in place of ending without that hospital.

**Cause.** A check counts open runs at their full price until the hospital answers them, and it refused after a wait without an answer.

**Fix.** The hub marks the open debits of a silent hospital. The check waits for them for the run's deadline, in which a restart or
an election ends, and then submits the run. A hospital that stays down is excluded, as from any run.

**Cost.** Near a limit, such a run takes two deadlines. If the hospital returns during the second, it can decline a run that the others pay for,
as they would in its absence. The rounds of an earlier fit still refuse the run, since it could make that hospital pay in vain.

**Rejected.** Omitting a silent hospital's debits at once skips the check during every election.

**Test.** The two tests of a hospital that is down in `tests/promises/test_wasted_charges.py`.
