# A client with a diverged revocation list never learned the hub's

**Found by** a model reviewer of the clients, by reading.

**Cause.** A node sent its list only if it had more entries than the client's. After a restore of the authority, two lists
can differ at the same size.

**Fix.** The ping and the conditional handshake carry a digest of the serial numbers, and a node sends its list if that
differs. Cost: a client that knows more than the hub gets the hub's list with each ping. A hospital's pull still sends the
count, since the hospital publishes its list to a restored hub first.

**What remains.** A client that reaches only revoked nodes cannot learn of their revocation. It receives the same bytes as
before the revocation, while the other replicas are down, and then it must be served.

**Tests.** `test_a_client_with_another_list_of_the_same_size_learns_the_hubs`, and the expected failure
`test_a_client_that_reaches_only_a_revoked_node_takes_no_reply`.
