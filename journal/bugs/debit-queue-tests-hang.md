# Two tests of the debit queue hung with an allowance of 0

A run of `tests/owner/test_debit_queue.py` during other work showed it.

## Cause

Both tests depend on the order of their holds, which they set by submission times at most 1 s apart. A backlog's serial delay of 1 s per hold changed that order.

## Fix

The submission times are further apart than that delay. The assertions are unchanged.

## Tests

`test_a_run_beyond_the_window_is_held_alone` and `test_a_backlog_behind_a_full_window_is_ranked_only_when_a_hold_can_proceed`.
