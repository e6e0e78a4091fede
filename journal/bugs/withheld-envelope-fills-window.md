# One withheld envelope stops the other runs of its dataset

**Today.** Fixed: a large envelope now [goes in slices before its debit](large-messages-block-narrow-link.md). The test is `test_an_envelope_that_cannot_arrive_in_time_has_no_debit_and_delays_no_other` in `tests/owner/test_narrow_links.py`. The rest of this entry is from the time of the bug.

Found by an independent model tester, who checked the fix that counts every held debit toward the escrow window. It is open.

**Symptom.** On a link of 256 kbit/s, one run of 232,687 cells at epsilon 0.5 made four of five later counts miss their deadline. The link was idle.
Release 0.4 fails all five, so that fix stays.

**Cause.** The hospital withholds an envelope that would be late, but keeps its debit held until the run ends. That debit fills the window.

**Options.** Not counting the debit would again let one crash reserve much of a budget. Declining the run once padding has measured the link would
refund it at once, but a pause during that padding would then exclude a hospital that could have been in time. That was not built.

**Test.** `test_an_envelope_that_cannot_arrive_in_time_does_not_fill_the_escrow_window`, an expected failure.
