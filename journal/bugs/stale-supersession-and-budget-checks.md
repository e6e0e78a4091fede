# Two checker rules reported correct histories

Found by a model's reading of the code, and by network seed 98706.

**Supersessions.** `check_supersessions` required another commitment, although a receipted debit also replaces one with another
cost or year. It now accepts those, and so says the audit's message. `tests/faults/test_supersession_rule.py` shows it.

**Seed 98706.** At a811980 the checker's list of budgets was 10, 5, 10, 5, and both 5s had the same record hash. A restored backup's
log repeats its recoveries, and the checker appended the repeated reduction again, after the later raise. It already ignored such
repeats of ordinary changes. With the same rule for recoveries the seed passes at that commit. The ledger was right.
