# A hospital that was down at New Year declined runs as `budget_exhausted`

Found by an independent model tester of storage.

**Symptom.** All 20 queued runs failed for good, while the new year's budget showed 0 of 10 spent.

**Cause.** The pull that showed the new year also brought the runs, which were judged before the year's opening was committed.

**Fix.** Runs wait while a year is opening, or while a new leader still lacks the peers' clocks that would open it, for 5 s at most.

**Test.** `test_runs_that_were_queued_over_the_new_year_use_its_budget` in `tests/simulation/test_hospital_scenarios.py`.
