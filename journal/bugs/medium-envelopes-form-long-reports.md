# Envelopes of medium size formed a long report on a narrow link

A run of the test suite found it: `test_many_envelopes_of_medium_size_do_not_form_one_long_report` passed only for some seeds. With 25 envelopes of 100 kB at 1 Mbit/s, reports took up to 4.0 s.

**Cause.** A pull that had waited behind the hospital's own envelopes counted as a longer round trip. A report may be two round trips longer than a second, which lengthened the next wait.
In one trace, the round trip rose from 0 to 0.79 s, and the limit from 123 to 315 kB. We had guessed at the estimate of the hub's commit time, which stayed at 0.02 s.

The seeds with a run that had no answer were no fault of the link: they let the hub admit four open runs per researcher, so it refused the others.

**Fix.** A rise of the round trip counts only beyond the transfer time of the envelopes and the slice that preceded the pull. Over 20 seeds, the longest report fell from 4.02 to 0.84 s, and the 25 runs took no longer.
This was measured only in simulation.

**Test.** `test_envelopes_of_medium_size_form_no_long_report_with_any_seed` in `tests/owner/test_narrow_links.py`.
