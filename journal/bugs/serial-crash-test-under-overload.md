# The test of 400 queued runs without an escrow window failed on an overloaded machine

**Found by** the full test suite, at a load average of 200 on 32 cores. `test_crashes_with_queued_runs_leave_one_debit_and_value_per_run[no_window]` had exclusions, and took 339 s.

**Probable cause.** With `escrow_allowance` 0 the hospital debits each batch of 400 runs one at a time, within a deadline of 120 s. At a load of 45 the whole test took 65 s, and 63 s before the latest changes of admission.
So the machine was about five times slower, and the batches needed more than their deadline. The run's history was not kept, so the exclusions' reasons were not seen. The test is unchanged.
