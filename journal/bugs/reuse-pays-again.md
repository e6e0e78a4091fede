# Reuse paid again beside a plain run, for a reserve at another epsilon, and for a large table

Found by an independent model tester of the budget.

**Symptom.** A run with reuse paid in full while an equal run without reuse was being computed, in 10 of 10 pairs. A reserve of epsilon 1 stayed unused when
its run was repeated at 0.9. Refining a table of 250,000 cells from 0.1 to 0.12 cost 0.066 in place of 0.020.

**Cause.** Only runs with reuse announced their question. A takeover searched only equal epsilons. A partial carries its draws unmerged, within a limit on its size.

**Fix.** Every run that will draw announces its question, and a run with reuse waits for those that came first. A run takes over a more precise reserve of
its own researcher and request, whose caps already count it. Another researcher pays her smaller price, since the reserve could use up her cap.

The partial of a table of over 62,500 values now has the weighted mean of its reused draws once, with the id and the epsilon of each, and then the new draw.
So it has at most two lists of values, and may use eight draws like any other. The audit keeps the draws of such tables, compressed, and computes the mean again.

**Cost.** The mean is rounded twice, which adds a variance of at most 1/12. The leader computes it in a thread. An audit holds each large Gaussian draw in memory.

**What remains.** A result has at most 16 million values. If two lists from each dataset pass that, as with 33 datasets of 250,000 values, the run pays in full.
A relative margin planned such steps as increments, and now plans them at their full price. One list for the stored and the new draws would hide the new draw, which the audit and later reuse read from that partial.

**Test.** `test_a_run_waits_for_the_scan_of_an_equal_run_without_reuse`, `test_a_more_precise_reserve_goes_to_the_researcher_whose_caps_count_it`,
`test_refinements_of_the_largest_table_pay_only_the_difference` and `tests/audit/test_merged_draws.py`.
