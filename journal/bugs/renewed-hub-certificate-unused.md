# After a renewal, every run failed once the hub's old certificates expired

**Found by** an independent model reviewer of the design. After `certificate renew` and SIGHUP, runs ended with
`deadline` from the old expiry on.

**Cause.** Blob stores kept their connections, and a peer judges each call by the certificate of the handshake.

**Fix.** A store dials again once its certificate has changed, and lets the calls on the old connection finish.

**Tests.** `test_store_calls_its_peers_with_the_reloaded_certificate`.
