# Runs of a new year that no data owner had opened were declined as `budget_exhausted`

Found by an independent model tester of regressions.

**Symptom.** After over a week of downtime, 20 runs on 1 January were excluded as `budget_exhausted`, although every clock agreed on the year.

**Cause.** Such a year opens only on a data owner's word, since a long outage looks like a jump of all clocks. The reason named last year's limit.

**Fix.** While the clocks are in a year that awaits her, a run past a yearly limit is excluded as `year_not_open`. A limit of 0 keeps its own reason.

**Rejected.** Opening the year, which lets wrong clocks renew a budget, and keeping the run waiting, which tells its researcher only `deadline`.

**Test.** `test_an_exclusion_names_the_year_that_awaits_a_data_owner`.
