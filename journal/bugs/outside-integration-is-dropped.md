# After a hub restore, a request that was submitted again changed from `integrated` to `rejected`

Seed 820183 of `hub_loss_campaign` found it at 355829f.

## Cause

The request's only hospital was removed, so another witnessed the integration. The first revoked, and was admitted again. A restore lost the request, and its author
submitted it again after the recovery. By then the hub accepted no integration from an outside hospital, so it dropped that record and took the revocation for a rejection.

## Fix

A deferred integration counts, whoever reported it, if every hospital of the request has endorsed an approval. So an outside hospital still cannot integrate unapproved code.

A model reviewer then showed that such a record, if it was reported first, overrode another hospital's `rejected` or `withdrawn`. It now counts only if no other outcome was reported.

## Tests

`test_a_request_that_is_submitted_again_regains_an_integration_with_an_outside_witness` and `test_an_outside_integration_does_not_override_another_outcome` in `tests/hub/test_lost_results.py`.
