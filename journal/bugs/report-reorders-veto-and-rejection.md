# A request that was read as rejected became withdrawn

A model that checked the test suite found it with seed 494 of `hub_loss_campaign`. It was not tried on real processes.

## Cause

A hospital recorded the veto of a withdrawal and then a data owner's rejection, and one report carried both. The hub applied a report's decisions before its vetoes, and counted the votes after each,
so the rejection alone became the outcome. A restored hub got both while the hospital was unsynced, counted them together, and found `withdrawn`.

## Fix

The hub applies a report's records in the order of the ledger, so every state that it counts is one that the ledger had.

## Test

`test_a_veto_outranks_the_rejection_that_follows_it_in_one_report` in `tests/hub/test_returned_outcomes.py`.
