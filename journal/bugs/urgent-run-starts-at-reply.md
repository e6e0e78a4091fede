# A queued run could start at the exact end of another scan

A model developer suspected it by reading, and a search in the scheduler's model confirmed it.

**How it showed.** In 27 of about 4,400 random schedules of two to eight runs, a job started at the very moment of a scan's withheld reply. The padded end of that
job then shows the earlier scan's time without its noise. The cases that were inspected had margins of several seconds, and a scan that overran.

**Cause.** The driver advanced the scheduler after every reply. That is harmless only if each rule that reads the clock also sets a wake time for the moment at which its
answer changes. The rule that lets urgent runs borrow workers did not: while a scan overruns, its predicted end moves with the clock, so a queued run becomes urgent
between two events. The limit on contended cores [had had the same fault](burst-spends-timing-evidence.md).

**Fix.** A reply now only lowers the wake time to its padded end, and the scheduler does not run at it. That covers every such rule. The same search then found 0 in about 3,600.

**Not adopted.** A wake time for this one rule, which would have left the next one to be found.

**Cost.** A run that becomes urgent during an overrun starts at the next event, at the latest at that scan's padded end.

**Tests.** `tests/owner/test_withheld_replies.py`. The deliberate leak "a worker is free at its reply" in `tests/simulation/test_answer_time.py` now also
wakes the scheduler, as every reply did before.
