# An author with a new certificate could not return her request

An independent model tester of the hub's fixes found it on real processes. After a renewal or a new key, and a restore of the hub, the author's read of her lost, undecided
request raised `rika cannot submit another member's request`.

The client sent its stored signature, and the hub accepts only that of the connection's certificate. The client now verifies that she signed the stored request, and signs
it again. The request's id is the hash of its payload, so it stays the same. The fix costs nothing.

The test is `test_an_author_returns_her_undecided_request_under_a_renewed_certificate` in `tests/hub/test_erased_hub.py`.
