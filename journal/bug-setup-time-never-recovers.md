# One wide run made most of a later burst fail, for the year

Found by an independent model tester of the [fix that measures setup time](bug-parts-multiply-setup-time.md).

**How it showed.** After one run that selected 240,000 partitions of an index, runs that selected ten took 1.5 s where they took 0.07 s, and 455 of 500 failed.

**Cause.** Setup time depends on the parameters, but only ever rose. A slot of under 64 margins was not lowered either, although 500 runs do not fit it.

**Fix.** Lowering includes the setup time. A slot is also halved while its queued runs would be late. Each such trial runs alone, since every concurrent overrun
would cost a noise level. A lower threshold for all slots was rejected: each failed trial widens the margin for the year, which ordinary traffic should not pay.
A first floor of four margins still left 181 of 500 modelled runs late, so a cheap plan's is one.
Aiming at three quarters of the remaining time left 12 of the tester's 500 late on a busy machine, so the aim is half.

The tester's script then still failed once in three runs. If the wide run was a worker's first, that worker verified its 240,000 partitions after every later scan, so the trial
really overran. The verifier kept a first scan's partitions for the sake of filters that are bound once. Each kept binding now records its own.

**Cost.** A burst that cannot be in time costs a noise level, at intervals that start at 30 s and double. Lone runs stay slow, below 64 margins.

**Test.** `test_burst_of_short_runs_completes_after_one_long_run` in `tests/owner/test_padding_recovery.py`, and the last test of `tests/owner/test_scan_verification.py`.
