# A margin's last step, a fit or concurrent runs passed one hospital's limit, and the others paid

**Found by** independent model testers of the clients, of budgets and of studies.

**Symptom.** With 0.1 left at one hospital, a refinement ran at 0.1 after a probe of 0.00625. That hospital declined,
two others paid 0.10625 each, and the result was discarded. A fit was charged half of its epsilon and then dropped the
hospital. Six of eight concurrent paced runs were incomplete.

**Cause.** Affordability had three copies. A relative margin read its limit once. A fit compared its total with the
limit of one run, and took an unlisted use of a cap as 0. No check knew of open runs.

**Fix.** `RunPricing` is the one rule. It can apply a debit to a reported budget, and so judges a sequence of runs. A
margin applies each step's new draw before it plans the next, and each step has the check of a paced run. A fit is
checked as its sequence of rounds. If an unlisted use of a cap decides, a check run asks the hospital for the price of
the whole fit; such a run is never debited, so it need not have a round's key or epsilon. A run that fits only without
the client's own open runs waits for them, which refuses nothing that can be paid.

**Cost.** Near a limit, `submit_run` can wait for the deadline of earlier runs. Runs of different clients can still pass
a limit together: only the hub could order them, and it cannot know what a hospital will reuse.

**Rejected.** Subtracting the open runs without waiting counts a run twice once its debit is reported, and refuses runs
that fit.

**Test.** `tests/promises/test_wasted_charges.py`. `tests/owner/test_affordability.py` compares the rule with the
hospital's on random policies and histories.
