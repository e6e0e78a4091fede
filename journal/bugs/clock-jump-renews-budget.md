# A clock that jumped a year for seconds gave a second budget

**Today.** Fixed. A year now opens only if the hospital's uptime confirms the clocks, or if a data owner opens it. The tests that are called expected failures below pass. The rest of this entry is from the time of the bug.

Found by independent model testers of histories and of storage.

**Symptom.** The next year opened, stayed open after the clocks were corrected, and epsilon 20 was released on one day.

**Fix.** Each hold carries the last year that the hub's clock and most of the hospital's have reached. While that precedes the open year,
the spending of all years since counts against one budget, one set of caps and one escrow allowance. The first fix added only
the charges, and a further model tester got a loss of 11.8 by changing to zCDP. The filter now adds the years' epsilon and rho too.
It also took the later of the hub's and the leader's year, so a third tester got a second budget from one wrong clock.

**Cost.** Those runs are charged to the year that opened early, so that year has less left, and `get_budget` shows more than runs can take.
A hub machine whose clock is in an earlier year makes those years' spending count too, which can decline runs, uncharged; the leader warns.
The hospital sees the same clocks if the year opened early and its own are still ahead, and the budget ranks first. A fourth tester found that one slow
follower did the same while the other was down, so the hub's clock was given a part in that vote. That was reverted: a fifth got epsilon 20 from the hub's clock and one
other. `test_a_clock_in_the_previous_year_declines_no_run` has both declines as expected failures.

**Not fixed.** Runs during the jump use the next budget. All nodes restart with clocks that are a year ahead, or restart a year
later: no node can tell the two apart, and the second must renew the budget. A check of monotonic time does not help
across a restart, and would keep a year closed after a slow clock is corrected.

**Tests.** `test_a_corrected_clock_jump_renews_no_limit`, `test_the_clocks_of_one_group_renew_no_budget_in_a_year_that_opened_early`, and the expected failure `test_no_run_passes_the_budget_during_a_clock_jump`,
in `tests/simulation/test_hospital_scenarios.py`.
