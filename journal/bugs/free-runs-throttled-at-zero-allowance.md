# Free runs were throttled to the rate of serial debits

**Found by** an independent model tester of the fixes to charges. It was a regression of [admitting only the timely part of a burst](zero-allowance-falls-behind.md).

**Symptom.** 500 reused runs named a hospital with `escrow_allowance` 0. With deadlines of 30 and 10 s, the slowest took 13 and 26 s, where it had taken 3 s. With 5 s, 31 raised "hub is unavailable".

**Cause.** Runs past the hospital's estimate wait until it has measured its queue of debits. Free runs never form that queue.

**Fix.** Meanwhile the hub counts the hospital's answers, and also admits the runs that need half of their deadline at that rate. Serial debits alone cannot pass the estimate, so a paid burst is limited as before.
At a load average near 100, all 1,500 runs were complete, and the slowest took 7.2, 10.6 and 9.3 s.

**Rejected.** A fixed limit on the wait admits a whole paid burst whose first scan is slower than that limit.

**What remains.** Such a burst still starts slowly. Many answers for free runs or other datasets [admit more paid runs that allow reuse](paid-runs-admitted-at-free-rate.md) than the estimate allows, until their queue is measured.

**Test.** `test_answers_that_pass_the_serial_estimate_end_its_delay` in `tests/hub/test_admission_control.py`. The slow start is the expected failure of `test_a_burst_of_free_runs_is_admitted_at_once` in `tests/simulation/test_reuse_scenarios.py`.

Release 0.6 ended this with [a least window](../escrow-window.md#a-least-window-replaces-the-serial-mode), and deleted the admission rule.
