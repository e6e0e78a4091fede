# Firewalls, proxies, host names, full logs and narrow links

Five faults that other federated systems have reported were reproduced on loopback, with a hub and one hospital of three
replicas each. Each figure is from one run on a busy machine.

## Large partials on a narrow link

With uploads limited to 512 kbit/s, a partial of 0.96 MB needs 15 s. The second run took 46 s and sent it three times.
The guess was that the limit on a report grew after an upload. A trace of the estimator showed three other causes.

1. The rate never fell. A report lowered it only if the report was at least half of the limit. After a fast link the limit was
   12.6 MB, so a report of 0.96 MB that took 15 s changed nothing. Now any late message of 32 KiB or more sets the rate.
2. One slice of 16 KiB that passed in 2 ms allowed a next slice of 0.94 MB. A token-bucket shaper passes such a burst on any link.
   Now a message has at most 128 KiB, or four times the largest that arrived in time during the last 10 s.
3. A call that follows a second of idleness shares its first TLS record with a ping for the revocation list. That ping had a
   timeout of 0.1 s, while the record took 0.25 s, so the call was repeated at the other replicas. The ping's timeout now counts the call.

With all three, eight runs took 15.5 to 16.1 s, and each sent 0.96 to 0.97 MB. They were not measured separately, and the
third cause was found by reading. The second change costs a fast, idle link about two more round trips for a partial of 1 MB.
A fixed limit of 128 KiB on envelopes in reports was rejected, since slices are serial: it would cap medium envelopes at one per round trip.

## Dropped connections

The limit of 10 s on a connection's silence was checked only when a call was sent, and a client sends nothing to an endpoint with
an outstanding attempt. Checking it in the client's loop gives 12 s, and leaves out the hub's and the hospitals' own endpoints.
A shorter limit would close the connections of an overloaded replica, with all their calls.

So each endpoint has a timer while calls are outstanding. It pings, then dials a second connection, and closes the first only if
that stayed silent through the whole handshake of the second. A slow replica answers the earlier ping first, and keeps its calls.
Runs after a drop of every connection took 2.8 to 2.9 s. TCP keepalives prevent most drops, and free the server's end after the others.
An import's upload made one attempt at each chunk, so one drop lost it all. It now repeats the chunk, and waits while bytes move.

## Several addresses

uvloop has no Happy Eyeballs, and aiohappyeyeballs races only the TCP connection. A stale address that accepts connections, or
a middlebox that does, would still win every dial. So attempts race up to the check of the certificate. While one is connected,
the next waits 1.5 s instead of 0.25 s, so that a busy hub with two addresses gets no double handshakes.

## Proxy variables

curl and pip send everything through `HTTPS_PROXY`. That would break each client that has the variable set and reaches the hub
directly, since web proxies commonly allow `CONNECT` only to port 443. So the variable is one more route in the same race, after the direct one.

## A full log pipe

Polling the descriptor before each write needs no thread, but several processes share the pipe, and a file on a hung disk always
polls as writable. `logging.handlers.QueueListener` has no bound in bytes, does not survive a fork, and waits forever at exit.
So a small handler has its own queue and thread. It drops the oldest records, since the newest explain the present state.

## The rules for connections in release 0.6

Every link uses mutual TLS 1.3 under the consortium's offline CA. A certificate names a member, a role and a group. A
hospital accepts only its own members, and the admin's status call. Documents are signed with Ed25519 by `cryptography`,
and verified by libsodium (PyNaCl), which also refuses keys of small order.

- **Dialing.** A caller dials two replicas at once, and calls the first that accepts. The other is a second source of the
  revocation list: an owner keeps it as a standby, and a client completes that handshake only for a newer list. While the
  hub's load allows, callers move to its leader, which saves a hop. A replica's gateways take the connections of nodes in turn.
- **Failover.** Every call is idempotent. A caller pings a silent replica, and if the ping or the call stays unanswered,
  repeats the call at another and takes the first answer. A hub replica that is busy but still commits sends progress
  notices, so load causes no repetitions.
- **Slow links.** An owner measures its round trip, its bandwidth and the hub's commit time. Its timeouts, hedges and download sizes
  follow them, so a slow link or disk lowers throughput and excludes nobody while runs fit in their deadlines. Until it has measured its upload rate, it
  assumes 64 kbit/s, and sends padding ahead of an envelope that would be late at that rate. In a backlog, a pull only announces
  each run of over 2 KiB, and the owner downloads those by turns of their researchers.
- **A cut-off leader.** When an owner's leader gets no answer from the hub, it asks its followers to try. If one succeeds, that one takes over.
- **Overload.** Messages, buffers and open runs have [limits](../docs/python.md#limits). Past one, a call waits or is refused, and
  admitted runs continue.
