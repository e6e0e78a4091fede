# A revoked request's values went to another request, and a takeover excluded an approved one for the year

Found by an independent model tester of the budget.

**Symptom.** A held zero debit of request B sent a draw of request A after A's revocation. Conversely, after two late answers and A's
revocation, every equal run of B took over the reserved draw and was then excluded as `revoked`.

**Cause.** The claim followed the chain of takeovers but not the reused draws. The plan checked the reused draws, but only the last
link of that chain.

**Fix.** `ReuseRule` has one check of a draw, which the plan, the commit and the claim all use. A run without a debit plans again and
draws new noise. A run that already has its debit is declined, since it cannot get a second one.

**Cost.** A run whose zero debit is held at the revocation is excluded as `revoked`, uncharged. The history checker accepts that only if
the run's debit lists a source whose revocation had been sent.

**Test.** `tests/owner/test_prohibitions.py`, and the model of `tests/owner/test_accounting_model.py`.
