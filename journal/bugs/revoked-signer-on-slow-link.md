# On a slow link, revoking a signer made a large earlier result unreadable

An independent model reviewer of consensus and transport found it, with 80,000 values at 40 kB/s.

## Cause

Two replicas must confirm a revoked signer's partial, so the client downloads the result from every address. Those calls had the client's plain timeout.

## Fix

Their timeout grows by twice the first transfer's duration for each address. Using the whole timeout of `wait_for_result` would wait without limit for a paused replica.

## Tests

`tests/transport/test_slow_confirmations.py`.
