# With slow hub disks, one finished run blocked its hospital until that run's deadline

Found by an independent model tester of the core.

**Symptom.** With hub fsyncs of 1.1 s, a run completed, its debit stayed held, and the next run excluded the healthy hospital.

**Cause.** Each attempt at a report with an envelope had 2 s, and the hub needed longer. The same attempt was repeated until the
run's deadline, and no other report could start.

**Fix.** A repeated attempt waits until the first of its runs ends, up to the 10 s of every other call.

**Test.** `test_an_envelope_is_settled_although_each_reply_takes_3_seconds` in `tests/simulation/test_hospital_scenarios.py`.
