"""Hides how long a scan took. See docs/privacy.md#answer-time.

noise      the noise of a scan's time, and the evidence that a draw gives
evidence   the accounts that bound what all draws reveal
estimates  what noised times have shown about one statistic's cost
batches    the padded duration of one batch
padder     the scheduler's interface, and the only reader of a scan's measured time
"""
