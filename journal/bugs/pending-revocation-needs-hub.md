# With the hub down, the revocation of a pending request recorded nothing

Found by an independent model tester of the clients.

**Symptom.** `request revoke WHOLE_ID` failed without calling the hospital. After the hub's return the request was integrated,
and the hospital released a partial.

**Cause.** A decision names a dataset, which the client read from the request. The hospital has that only after the integration.

**Fix.** The hospital tells which dataset it has approved the request for. If there is none, and the hub does not answer within 2 s,
the client blocks the request on all of the data owner's datasets. A block of a dataset that the request does not read has no effect.

**Test.** `test_pending_requests_are_blocked_while_the_hub_is_down` in `tests/owner/test_delayed_decisions.py`.
