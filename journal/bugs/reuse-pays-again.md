# Reuse paid again beside a plain run, for a reserve at another epsilon, and for a large table

Found by an independent model tester of the budget.

**Symptom.** A run with reuse paid in full while an equal run without reuse was being computed, in 10 of 10 pairs. A reserve of epsilon 1 stayed unused when
its run was repeated at 0.9. Refining a table of 250,000 cells from 0.1 to 0.12 cost 0.066 in place of 0.020.

**Cause.** Only runs with reuse announced their question. A takeover searched only equal epsilons. A partial carries its draws unmerged, within a limit on its size.

**Fix.** Every run that will draw announces its question, and a run with reuse waits for those that came first. A run takes over a more precise reserve of
its own researcher and request, whose caps already count it. Another researcher pays her smaller price, since the reserve could use up her cap.

**Open.** The large table. Sending the earlier draws merged would change the partial's format, and the audit could no longer compare each reused draw with
the debit that paid for it. That was not attempted. The guide now states the limit.

**Test.** `test_a_run_waits_for_the_scan_of_an_equal_run_without_reuse` and `test_a_more_precise_reserve_goes_to_the_researcher_whose_caps_count_it`.
`test_the_refinement_of_a_large_table_pays_only_the_difference` is expected to fail.
