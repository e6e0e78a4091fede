# The slices of an upload grew until other runs missed their deadline

**Found by** an independent model tester of the core.

**Symptom.** At 256 kbit/s, beside uploads of 1.9 MB, another researcher's counts took 1.1 s at first and over 30 s after a minute. The hospital was excluded, and the other paid.

**Cause.** A pull that had waited behind a slice counted as a longer round trip, and a slice may be two round trips longer than 0.4 s. [Reports](medium-envelopes-form-long-reports.md) had the same feedback.

**Fix.** The transfer time of the preceding slice does not count. In the tester's scenario, counts then took about 1.2 s, and at most 1.8 s.

**Test.** `test_slices_do_not_grow_while_every_pull_waits_behind_one` in `tests/owner/test_narrow_links.py`.
