# While one hospital was down, its open runs refused every margin and fit that named it

**Found by** an independent model tester of the fixes to charges. The [ordering of checks](steps-pass-a-limit.md) caused it.

**Symptom.** Another researcher had 25 repetitions of a shared question open, with a deadline of an hour. They were free in the end.
A margin and a fit raised `OverloadedError` in place of ending without that hospital.

**Cause.** A check counts open runs at their full price until the hospital answers them, and it refused after a wait without an answer.

**First fix.** After a deadline of silence, the run was submitted to all of its hospitals. One that returned then debited either run first: a second independent model tester
showed that it declined the earlier run, for which another hospital had paid. So only plain runs could be passed, and checked runs and fits still refused the later run.

**Fix.** The check waits until the hospital has been silent for the run's whole deadline, in which a restart or an election ends. The reservation then names that hospital, and the
admission excludes it as `deadline`. The hospital is never offered the run, so it cannot decline an earlier one for it, and every kind of run can be passed.
The run's document is unchanged, so its key still names the same question.

**Cost.** Near a limit, such a run waits one deadline, and lacks a hospital that returns just after it. The continuation of a fit is refused instead, uncharged, since that hospital has paid for a part.

**Rejected.** Omitting a silent hospital's debits at once skips the check during every election. A hospital that debits in the hub's order would make a cheap run wait for
another researcher's long scan, and cannot know of a fit's unsubmitted rounds.

**Test.** The tests of a hospital that is down in `tests/promises/test_wasted_charges.py`, and
`test_a_run_passes_a_silent_hospital_only_without_it` in `tests/hub/test_reservations.py`.
