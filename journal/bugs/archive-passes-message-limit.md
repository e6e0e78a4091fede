# One large result stopped the hub's archiving for good

An independent model tester of the core ran a result near the limit of 16,000,000 values after 7.7 MB of other results. The leader then rewrote an archive of 135 MB without end.

## Cause

A plan took a run before it compared its size with the limit, and then added receipts. An archive is one message, and its peers refuse one of over 128 MiB.

## Fix

A plan stops before the run that would pass 8 MiB. A larger run gets an archive of its own, without receipts, which fits since its result is one message too.

## Test

`tests/hub/test_archive_plans.py`.
