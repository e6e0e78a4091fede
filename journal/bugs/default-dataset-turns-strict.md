# A default dataset turned strict, and its pause stalled runs past their deadline

**Today.** Fixed in release 0.4, which [deleted strict release](../one-release-protocol.md). `test_a_run_ends_at_its_deadline_under_any_allowance` replaces the tests below. The rest of this entry is from the time of the bug.

**Found by** an independent model tester of histories: a run of epsilon 1.1 with a deadline of 3 s was still `delivering` after 20 s.

**Cause.** Strict release was the fallback for a run larger than the allowance, after a wait of 3 s, once the allowance was used, and after
every recovery.

**Fix.** Refused envelopes now [fit in the budget](collusion-exceeds-budget.md), so privacy needs no smaller allowance, and the default became the
whole budget, and later a quarter. A large run is held alone, and others wait for the window until their deadline. Only debits of open runs fill the window,
because a restored hub can leave a verdict undecided for as long as another hospital is absent. A recovery [forfeits nothing](envelope-without-receipt.md).

**Cost.** A burst that spends a whole budget takes 20 or more round trips to the hub. With a hub that slow, runs that were released strictly
now miss their deadline, uncharged. The reserve had no yearly limit, which was [a mistake](late-run-reserves-whole-budget.md).

**What remains.** Any limit on the reserve brings [the stall](exceptions-of-strict-release-and-restores.md) beyond that limit.
So this bug is narrowed, not fixed: a default dataset of budget 10 still stalls a run of epsilon 2.6.

**Tests.** `test_each_run_ends_at_its_deadline_until_a_quarter_of_the_budget_is_reserved`, `test_a_recovery_reserves_nothing_and_keeps_escrow_release`
and `test_a_burst_spends_the_whole_budget_without_strict_release`.
