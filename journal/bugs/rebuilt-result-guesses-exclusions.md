# A rebuilt result lost a contributor, or gave another reason

An independent model tester found it in the first version of the [rebuild](hub-restore-loses-paid-results.md).

## Cause

An exclusion at admission had no record, so a hospital without a debit was taken to be excluded by its present removal or revocation. A second recovery also forgot which hospitals were abandoned.

## Fix

Hospitals pull those exclusions with the run, and return them with their partial. Nothing is inferred from a missing record.

## Tests

`test_a_later_removal_is_not_taken_for_the_reason_of_a_missing_partial` in `tests/hub/test_lost_results.py`.
