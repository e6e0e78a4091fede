# One seed of the network campaign never ended

Seed 600190 at 3edcb4f ran for 17 minutes and took 11 GB. The product was not at fault.

## Cause

The injector aims faults at each recovered record. Once a restore caused more than one further restore on average, simulated time stopped advancing.

## Fix

A seed aims no such fault after 200 restores. The random draws before that are unchanged.

## Tests

The seed ends at that commit with the limit. Seeds' histories change with the code, so it is not kept as a test.
