# A restored hub discarded paid results that a hospital returned before their request

An independent model tester of the operator's tools lost 184 of 200 results of a hospital that had once been restored under release 0.2.

## Cause

A sync returns requests and runs in the order of their last ledger positions, and relied on an integration before each debit. That recovery had brought back debits without
integrations, so the request had the later position at which it was fetched. The hub skips a run whose request it lacks, as it skips any record that it cannot verify.

## Fix

A request is returned at the position of its first debit if that is earlier.

## Test

`tests/owner/test_kept_requests.py`.
