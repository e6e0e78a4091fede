# A browser test read the ledger before its run was debited

**Found by** the full test suite on a loaded machine. `test_pages_follow_the_ledger_over_days_and_into_a_new_year` found a charge of 0 on its first date.

**Cause.** The test waited for the text "1 of 1 hospital", which the page of an open run has too, in "Waiting for 1 of 1 hospital". Nothing was held yet, so its wait for the settlement ended at once.

**Fix.** It waits for "1 of 1 hospital contributed". Its assertions are unchanged.
