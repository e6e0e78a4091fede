# A fit left out a hospital that had missed one round, although it had paid

**Found by** an independent model tester of studies.

**Symptom.** A hospital that was down for one round was in no estimate, and kept the charge of the rounds before.

**Cause.** A round had one run id, and a hospital debits a round only after the one before. So a missed round could not be made up.

**Fix.** Each round after the first has a second id. The client runs it once, with the same coefficients, for the hospitals
that missed the deadline or failed. A hospital debits one of the two runs only if the other has no debit or a refunded one,
so a fit still costs at most its epsilon. The audit checks the same rule.

**Cost.** A hospital that stays down delays a fit by two deadlines, not one.

**What remains.** A hospital that misses the retry too is left out, since the only other choice is to wait without a limit.
So is one whose late envelope was reserved: a second value of that round would exceed the approved epsilon.

**Rejected.** Letting a hospital rejoin at the next round needs no second id. It cannot make up the last round, which has
half of the epsilon, and it takes a Newton step on other patients than the estimate's.

**Test.** `test_hospital_that_misses_one_round_has_not_paid_in_vain` in `tests/promises/test_wasted_charges.py`, and
`tests/owner/test_round_retries.py`.
