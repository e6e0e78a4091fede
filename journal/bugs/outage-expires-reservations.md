# An outage of the hub let a waiting margin pass a fit

An independent model tester of charges found it on real processes. In 2 of 9 pauses of 17 to 18 s, a hospital paid for a part of a fit and declined the rest.

## Cause

Both leases expired during the outage. If the margin renewed first, it saw no fit. Only a replica that had [just started](hub-restart-reorders-reservations.md) waited for a fit's renewal.

## Fix

A first fix delayed replies after an outage, and missed a fit between two rounds. A lease now [runs only while the hub is available](hub-restart-reorders-reservations.md).

## Test

`test_reservations_keep_their_order_across_an_outage_that_exceeds_the_lease` in `tests/hub/test_reservations.py`.
