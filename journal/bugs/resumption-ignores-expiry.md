# A resumed run released a value after its request had expired, or its cap was set to 0

Found by independent model testers of histories and of the budget.

**Symptom.** Power failed between a debit and its envelope. Two days later a new run was declined as `expired`, but `resume_run`
sent the value for the first time and charged it. A `request_cap` of 0 did not stop it either.

**Cause.** A new debit had one list of conditions, and resumptions, envelopes and the values of early debits had a shorter one.

**Fix.** `find_prohibition` now has every condition that means that nothing may leave, and all four paths call it, as does
each repetition of a report, which had resent its envelopes after a revocation. A settled debit
is exempt from the expiry and from limits of 0: its value has left and is paid for, and declining would only change a result.

**Cost.** A debit that is held at midnight, or when a cap becomes 0, is declined. It is refunded if its envelope has not left.

**Test.** `tests/owner/test_prohibitions.py`, and `test_a_repeated_report_omits_its_envelope_after_a_revocation`.
