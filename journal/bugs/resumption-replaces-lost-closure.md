# After a hub restore, a resumption gave a run a second result

An independent model auditor of the tests found that a count that had been read changed from 223 to 443, and that the excluded hospital was charged.
A model tester of reboots found that a hospital which only the first of two results lists kept that epsilon reserved, not spent.

## Cause

- A closure waited up to 0.5 s at the hub for the end of a pull, so a restore in that time lost it.
- `run resume` went ahead while the hospital that held the closure was absent.
- A hospital that had stored the second closure, which excludes it, never asked again. The hub asked only for missing partials, and the client had returned that one.

## Fix

A closure with an exclusion ends its contributors' pulls at once. Only such a result can change, since a resumption of a complete run collects the same partials.
After a known loss, a resumption is refused until every hospital of the run has synced, even one that has been removed since. When a further closure arrives,
the hub asks each hospital that only one of the closures lists, and only that hospital's own return ends the request.

## Cost

A run whose hospital never returns after a restore cannot be resumed, so the other hospitals' debits for it stay reserved.

## What remains

The hub shows a result before a hospital has committed its closure. A restore within that round trip, and a resumption by a client without the copy, still give another result.
Waiting for a contributor's commit would let a paused hospital hold a run past its deadline. Resuming only with the hospitals that have a debit would be a guess too:
the run may have been open, or that envelope late.

## Tests

The three tests of closures near the end of `tests/hub/test_resumption.py`. The remainder is an expected failure in `tests/hub/test_restore_limits.py`.
