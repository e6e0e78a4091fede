# A healthy hospital waited a whole deadline for another hospital's lost approval

An independent model tester of the core saw two such exclusions as `deadline` after losses of both copies. A scripted history reproduced the cause.

## Cause

A returned closure proves that a request is integrated, but a hospital that has not stored the integration needs every approval. The hub called a missing one temporarily unavailable, also when every hospital that could return it had synced.

## Fix

The hub then refuses the integration, so the hospital declines the run at once. The next run asks again, and succeeds after the other hospital's new approval.

## Test

`test_an_integration_is_refused_at_once_if_no_hospital_can_return_an_approval` in `tests/hub/test_returned_records.py`.
