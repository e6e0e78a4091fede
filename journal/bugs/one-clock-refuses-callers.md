# One replica's clock jump refused callers as expired, without failover

An independent model tester of the core found it: 18 to 27 of 60 budget reads failed.

## Cause

The client took that replica's `PermissionDeniedError` as final.

## Fix

A certificate counts as expired only if a second replica says so.

## Tests

`tests/transport/test_slow_links.py`.
