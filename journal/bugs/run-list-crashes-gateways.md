# One `list_runs` crashed every gateway in a loop

An independent model tester of limits found it: 97 exits in 30 s, and 1 GiB for 80 concurrent lists. Another found that a result over 128 MiB was charged and unreadable.

## Cause

Lists were limited by count only, and outside the limits on replies. An oversized message from its own replica ended a gateway.

## Fix

Lists come in pages of 1 MiB, each loaded only once the connection has room. The stream within a node has no size limit. A run whose result would not fit
a message is refused before it is admitted.

## Tests

`tests/hub/test_large_submissions.py`.
