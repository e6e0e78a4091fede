# One wide run made most of a later burst fail, for the year

**Today.** Fixed, also for a burst of short runs an hour after one of long runs. `tests/owner/test_padding_recovery.py` has no expected failure. The rest of this entry is from the time of the bug.

Found by an independent model tester of the [fix that measures setup time](parts-multiply-setup-time.md).

**How it showed.** After one run that selected 240,000 partitions of an index, runs that selected ten took 1.5 s where they took 0.07 s, and 455 of 500 failed.

**Cause.** Setup time depends on the parameters, but only ever rose. A slot of under 64 margins was not lowered either, although 500 runs do not fit it.

**Fix.** Lowering includes the setup time. A slot is also halved while its queued runs would be late. Each such trial runs alone, since every concurrent overrun
would cost a noise level. A lower threshold for all slots was rejected: each failed trial widens the margin for the year, which ordinary traffic should not pay.
A first floor of four margins still left 181 of 500 modelled runs late, so a cheap plan's is one.
Aiming at three quarters of the remaining time left 12 of the tester's 500 late on a busy machine, so the aim is half.

The tester's script then still failed once in three runs. If the wide run was a worker's first, that worker verified its 240,000 partitions after every later scan, so the trial
really overran. The verifier kept a first scan's partitions for the sake of filters that are bound once. Each kept binding now records its own.

**Cost.** A burst that takes over half its deadline on a correct slot costs a noise level. With a backoff of 30 s that doubled, a second model tester's daily bursts cost one
each, until they were late. It now starts at 6 h and grows 16 times, so one leader spends at most four a year. In 15 modelled workloads near capacity, the twelfth daily burst then ended 0 to 4 levels higher, with up to 12 more late runs of 250. Within that time a burst of short runs can still be late,
which has an expected failure: only a trial tells the two kinds of burst apart. Lone runs stay slow, below 64 margins.

**A failed attempt at that remainder.** Skipping the trial in a burst that has itself raised the slot saves the trial for later. In the model, short runs an hour after one long burst were then all in time, for 443 late
of 500. But 363 of 499 short runs were late if one long run arrived with them, where none had been, and after two long bursts 446 still were. The scheduler may not read a scan's time, so the two kinds of burst give it the same history until a trial.

A range of values [no longer uses an index](answer-time-large-patient.md), so the first trigger above is gone.

**Test.** `test_burst_of_short_runs_completes_after_one_long_run` in `tests/owner/test_padding_recovery.py`, and the last test of `tests/owner/test_scan_verification.py`.
