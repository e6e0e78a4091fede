# Envelopes of medium size can still form a long report on a narrow link (open)

A run of the test suite found it: `test_many_envelopes_of_medium_size_do_not_form_one_long_report` failed at one commit, with a report of 3.2 s, and passed again after an unrelated change had
moved the simulation's random draws. So that test passes only for some seeds. With 25 envelopes of 100 kB at 1 Mbit/s, 4 of 6 other seeds failed: two with reports of 2.4 and 4.0 s, and two
with a run that had no answer within the test's timeout. It was not tried on real processes.

**Cause, by reading.** `LinkEstimator.record_report` takes a small report's duration for the hub's commit time, although that report may have waited behind envelopes.
`compute_report_bytes` allows twice that time of envelopes, which lengthens the next wait. The traces show reports growing from one envelope to five.

**Left to try.** Take the commit time only from reports that overlapped no other transfer, or from a windowed minimum. No fix was attempted.

**Test.** `test_envelopes_of_medium_size_form_no_long_report_with_any_seed` in `tests/owner/test_narrow_links.py`, an expected failure.
