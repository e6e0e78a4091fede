# One run got a second, different partial after restores of both groups

Found by an independent model tester of the test suite.

**Symptom.** The hub and a hospital were restored to a time at which a run was open. After the budget's confirmation and an import, resuming
the run released other values than the first time.

**Cause.** A run without a debit counted as new. Equal rows and an equal noise secret repeat the value, and the design relied on that.

**Fix.** At a loss of both copies, the ledger lists the runs that await the hospital's answer in a `LostRunsEntry`. They are declined as `restored`.

**Rejected.** Declining only after a later import. The lost history may have had the import, or another noise secret.

**Cost.** A run that was open at such a loss excludes the hospital, even if it had never answered.

**Open.** A run that the hub has lost too, and that comes back only after the hospital's sync, cannot be told from a new one. That takes a
repeated idempotency key without the client's stored result, or another hospital's copy of the run without a closure.

**Test.** `test_a_run_whose_debit_both_copies_lost_gets_no_second_partial`, and `test_a_hospital_declines_a_run_that_both_copies_may_have_answered`,
which replaces a test that required the repetition.
