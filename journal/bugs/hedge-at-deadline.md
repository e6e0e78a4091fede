# A hedge that timed out could reveal whether a scan had finished by its deadline

Found by the replay of `tests/simulation/timing_campaign.py`, after [new noise levels](inflated-padding.md) changed its draws.

**How it showed.** Equal draws gave different schedules on neighbouring datasets.

**Cause.** The deadline interrupts a scan and its hedge at once. If the hedge replied first, its short CPU time counted, and there was
no overrun. A scan that finished just before the deadline always overran.

**Fix.** A hedge that timed out never counts as the first reply, and the time for which it holds its worker does not depend on the
order of the replies. It costs nothing, since the run has ended.

**Test.** `test_hedge_that_times_out_first_does_not_prevent_the_overrun` in `tests/owner/test_padding_growth.py`.
