# A call outlasted `timeout_seconds` while its connection was transferring

A model review of the documents found that the [fix for slow links](slow-links-repeat-transfers.md) had weakened this promise, by up to 1,024 s.

## Cause

Every call's timeout was extended by any transfer on its connection.

## Fix

A user's call ends at `timeout_seconds` again. Only `wait_for_result` awaits a transfer: it never was bound by that limit, and has its own.
`get_run` and a repeated `submit_run` downloaded all partials and discarded them, which would now time out on a slow link, so they no longer ask for them.
Hospitals' calls to the hub still await their transfers.

## Tests

`test_a_slow_reply_does_not_extend_the_timeout_of_a_user` in `tests/transport/test_slow_links.py`.
