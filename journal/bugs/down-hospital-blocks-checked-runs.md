# While one hospital was down, its open runs refused every margin and fit that named it

**Found by** an independent model tester of the fixes to charges. The [ordering of checks](steps-pass-a-limit.md) caused it.

**Symptom.** Another researcher had 25 repetitions of a shared question open, with a deadline of an hour. They were free in the end.
A margin and a fit raised `OverloadedError` in place of ending without that hospital.

**Cause.** A check counts open runs at their full price until the hospital answers them, and it refused after a wait without an answer.

**Fix.** The hub marks the open plain runs of a silent hospital. The check waits for them for the run's deadline, in which a restart or
an election ends, and then submits the run. A hospital that stays down is excluded, as from any run.

**Cost.** Near a limit, such a run takes two deadlines. If the hospital returns during the second, it can decline a run that the others pay for,
as they would in its absence, or an earlier plain run.

**What remains.** Earlier checked runs and fits still refuse the run, uncharged. The first fix passed checked runs too, and a second independent model tester
showed the cost: after a pause of 14.5 s, the later run was debited first, and another hospital paid for the earlier one in vain.
Leaving the dataset out would give the run's key another question than its repetition has.

**Rejected.** Omitting a silent hospital's debits at once skips the check during every election.

**Test.** The tests of a hospital that is down in `tests/promises/test_wasted_charges.py`, of which two are expected failures (the refusal, and the decline after a return), and
`test_only_a_plain_run_is_stalled_at_a_silent_hospital` in `tests/hub/test_reservations.py`.
