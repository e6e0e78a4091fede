# The cost of a wake-up in a replica

## Problem

Owner replicas used 21 CPU s per Burst against 0.1's 11. An idle group of three woke 90 to 110 times a second, mostly because each
follower probed its leader twice between two heartbeats.

## Method

Two groups of each variant ran at the same time on 4 cores of a saturated virtual machine, with an empty state machine. Figures
are CPU ms per second, summed over a group's replicas. A wake-up there costs 0.3 to 0.7 ms, several times what the same code takes in
a loop, and 60% of it is in the interpreter. We attribute that to cold caches; the machine has no counters to confirm it.

| Each change alone | Idle | 25 commits of 1 KB a second | Outcome |
|---|---|---|---|
| None | 33, 33 | 107, 111 | |
| A message from the leader postpones the follower's tick | 30, 30 | 104, 101 | Kept |
| That, and a keepalive after 0.085 s without another message | 25, 27 | 103, 103 | **Kept** |
| The same after 0.125 s (another series, whose baseline was 33 and 112) | 21, 21 | 107, 108 | Failover up to 0.03 s slower |
| Heartbeats alone (that series) | 13, 13 | 98, 99 | Failover up to 0.18 s slower |
| pyOpenSSL's private handles | 27, 27 | 98, 97 | A tenth of consensus is far from a tenth of a p99 |
| Syncing on the event loop | 32, 34 | 93, 94 | [One slow sync deposes a leader](slow-syncs.md) |
| No sync at all | 33, 31 | 88, 91 | Only a bound |
| A third of the heap on huge pages | 30, 32 | 104, 103 | Too little |

## Decision

A keepalive wakes the leader once and each follower once. A probe woke each follower twice and the leader's thread once for each.
Probes remain for a leader whose event loop misses its keepalive. A silent leader is still suspected after 0.21 s.

We expected keepalives to save two thirds, as they do in wake-ups. They save a fifth, because the first wake-up after a pause costs
the most. We also expected the sync and its thread to dominate a commit, and they are under half of it together. No single part is
large, so the way to save CPU time is to make fewer commits and messages.

## Host names and idle connections in release 0.6

| Case | Behaviour |
|---|---|
| A host name with several addresses | The next address is tried after a failure, after 0.25 s without a TCP connection, or after 1.5 s without a handshake. IPv6 and IPv4 alternate, and the address that last worked comes first. This also holds for a proxy's name. |
| IPv6 | Write an address as `[2001:db8::1]:7400`. A node whose own address is a name listens on the first of its addresses that the machine has, IPv4 first. `listen_host = "::"` accepts both families. |
| A firewall that drops idle connections | Both ends send TCP keepalives after 25 s. A connection that is dropped anyway is replaced about 3 s into the next call, or [5 to 6 s](../docs/consensus.md#failure-detection) between replicas. An import's upload continues on the new connection. |
