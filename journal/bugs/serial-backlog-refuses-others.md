# At an allowance of 0, one researcher's backlog refused everybody else

**Found by** an independent model tester of the fixes to charges. Before the [admission rule](zero-allowance-falls-behind.md), those runs were late instead.

**Symptom.** Behind 150 runs with a deadline of an hour, another researcher's only count was refused four times of four.

**Cause.** Holds are ranked by their bytes. In a window of 0 each takes a whole cycle, so all small holds of the backlog were soon overdue, and preceded any new one.

**Fix.** In such a window, a hold is ranked 1 s later for each waiting hold of its researcher, up to a quarter of its deadline.
The hub admits a run only if the queue takes half of its deadline, so that quarter is spare.

**Rejected.** Strict turns let later researchers delay an admitted run without a limit. It would miss its deadline, and the other hospitals would pay for it.

**Cost.** A backlog that was older than a quarter of its deadline went first again, which [made admitted runs late](overdue-backlog-delays-admitted-runs.md).

**Test.** `test_a_backlog_at_an_allowance_of_zero_refuses_no_other_researcher` in `tests/simulation/test_escrow_reserve.py`.
