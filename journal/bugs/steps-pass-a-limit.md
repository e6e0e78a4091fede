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
the runs that precede it waits for them, which refuses nothing that can be paid.

The first version knew only the checked runs of its own client. Now a check commits a reservation at the hub, whose log
orders all of them. The reply has the reported budgets and the totals of the earlier reservations and open runs, plain
ones included. The hub need not know what a hospital will reuse: the totals are full prices, and only cause a wait. A
fit reserves all of its unpaid rounds. The hub [stores reservations](hub-restart-reorders-reservations.md), with a lease of 15 s that the client renews.

**Cost.** A checked run takes one more commit at the hub, and a fit two. Near a limit, `submit_run` waits for earlier
runs of any researcher, and raises `OverloadedError` if none is answered for its deadline plus one lease.

**What remains.** A later plain run [waits for a fit](plain-run-takes-budget-of-fit.md), but can be debited before a single checked run.

**Rejected.** Subtracting the open runs without waiting counts a run twice once its debit is reported, and refuses runs
that fit. A check inside the admission needs no further commit, but cannot cover a fit between two rounds, and would
make stored log commands depend on the pricing rule.

**Test.** `tests/promises/test_wasted_charges.py`. `tests/owner/test_affordability.py` compares the rule with the
hospital's on random policies and histories.
