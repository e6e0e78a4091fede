# After a researcher had replaced her key, resuming her run excluded healthy hospitals

An independent model tester of the operator's tools got a final result without one hospital, as `invalid_run`, for which the other hospital paid.

## Cause

A resumption offered the run with its first signature, and hospitals check that certificate as of now.

## Fix

The client verifies that the interrupted run is its own, and signs the same payload again. The hub takes that signature, which changes no id or digest.
A repeated submission under another certificate resumes the run only if it has the same payload.

## Test

`test_a_resumption_has_the_signature_of_the_researchers_new_key` in `tests/hub/test_resumption.py`.
