# With the hub down, revoking several requests left some releasing

**Found by** independent model testers of the clients and of the console.

**Symptom.** `request revoke A B` never sent B, and called A's effective revocation a failure. The console's "Revoke
selected…" ended at "Nothing is lost".

**Cause.** The command stopped at the first `UnavailableError`, the normal outcome of a revocation without the hub. The
console had its own, better loop, but its review page read each request from the hub first.

**Fix.** Both use `client/bulk_decisions.py`, which sends every rejection and revocation and reports each outcome.
Without the hub the review shows the selection with the titles that the hospital has. The ledger's filter resolves a
prefix from the hospital's spending.

**Test.** `tests/console/test_stale_pages.py`: `test_several_requests_are_revoked_without_the_hub`.
