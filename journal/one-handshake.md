# One handshake per new client

## Problem

500 new clients made 1,500 TLS handshakes, half or more of the gateways' CPU time. Two were intended: the second connection passed
a dead address, was the standby, and was a second source of [the revocation list](revocation-list.md). We took the third for a
reaction to slow replicas. It was a bug: a new client fetches the request beside its submission, each call raced two dials of its
own, and the second call chose the address that the first had left.

## Options

| Option | Fault |
|---|---|
| Ask the second replica only now and then | A stolen key works in between |
| A liveness exchange with two replicas, then one handshake | A fifth round trip |
| The signed list over plain TCP | Anyone could read the list, and a firewall that admits only TLS would hide it |
| Only its number over plain TCP | The same firewall. A newer list arrives a round trip later, so a forged number must be able to delay the client. |
| **A conditional handshake** | The second replica still costs a TCP connection and a ClientHello |

Both sockets connect at once, and the first gets an ordinary ClientHello. The other's names the client's list number in ALPN. A
server without a newer list answers with an alert, before any key exchange or signature. Otherwise the handshake and the ping
continue exactly as before, so a new list arrives no later than it did. Nodes keep two connections, since they are few and last.

## What an adversary can do

| Adversary | Two handshakes | Conditional handshake |
|---|---|---|
| A revoked node that gets the calls | The other replica's list ends the connection before a reply is used | The same |
| A revoked node as second source | Answers the ping with no list, and stays the standby | Declines. The next check, after 5 s, goes to another replica. |
| A revoked node that declines, and then gets the calls because the first is slow | | Its own alert does not count. The reply waits for the slow replica or a third. |
| A revoked node that declines, and gets the calls because the first fails before sending its list | Is accepted | A third replica is asked first |
| A revoked node, while the second replica is dead | Is accepted for 5 s | A third replica is asked, 0.03 s after the answer was due |
| On the path to the other replicas | Resets or stalls the connections, and the client continues without a list | The same. A forged alert or a changed number has the effect that a reset had. |
| Anyone who can connect, or who observes | Sees a list being sent, from its size | Also learns list numbers, which count the lists that were issued. No serial number or date is sent unencrypted. |

No adversary can make a client adopt an older list, or one that the authority has not signed. An idle client used to ping its
standby and must now dial, so connecting, the handshake and the ping each get the 0.1 s.

## A dead address

A machine that is gone loses the race of the sockets. The kernel of a paused process still accepts, and the client
then dials the declining replica again after 0.06 s. That margin grows when the alert
itself was late, or an overloaded hub would get two handshakes from every client again. A failover in the middle of a run now
includes two round trips for the dial.

| One address of three, behind a relay with a round trip of 30 ms | Slowest first reply of 20 clients, ms |
|---|--:|
| Healthy | 109 |
| Refuses connections | 148 |
| Gone | 170 |
| Paused | 234 |

The accidental third handshake had kept all four at about 110 ms. It had also covered the two cases above that need a third
replica, so the first version of this design was weaker in effect than the bug. The second restarted one shared check at a failover,
which a revoked node could end by failing one call and then answering its ping. Each replica's replies now wait for a list from
some other replica.

## Measured

400 clients in 4 s on 16 small hospitals, with everything on 4 saturated cores of a shared machine, in the second burst of a start:

| | Handshakes per client | Gateways, CPU s | Clients, CPU s |
|---|--:|--:|--:|
| Before | 3 | 5.5 | 8.1 |
| After | 1.15 | 4.4 | 6.6 |

The extra 0.15 comes from timeouts on the saturated cores. Each client also sent ten health checks, because each repeated wait
for a result started again at a delay of 0.1 s. A wait now starts at 0.2 s, or at half of the time waited so far.

Commit bdc28d6 with and without these changes and [keepalives](keepalives.md), on 32 AMD EPYC cores, in three alternating starts of
`python -m benchmarks.burst --rows 4e6 --bursts 2 --traffic-seed 0 11 --check none`. The host was busy during the first start "with".

| Second burst | Without | With |
|---|---|---|
| p99, s | 1.61, 1.60, 1.60 | 1.99, 1.48, 1.30 |
| Clients, CPU s | 8.6, 8.1, 8.1 | 7.1, 6.4, 6.0 |
| Gateways, CPU s | 8.3, 7.4, 7.6 | 6.7, 6.0, 5.9 |
| Owner replicas, CPU s | 16.1, 15.7, 15.1 | 16.4, 15.3, 14.1 |

Overhead, whose connections are open, gained nothing: 1.43, 1.46 and 1.28 s became 1.78, 1.53 and 1.28. A client's remaining time
is spread widely: OpenSSL's handshakes 16%, its context 8%, verifying and opening partials 13%, and combining them 15%.

## The handshake itself

With warm caches, a client spends 0.48 ms on its context, 0.39 on the ClientHello and 0.55 on the server's flight. A server spends
0.64 ms. Keys are Ed25519, no chain and no ticket is sent, and the group is X25519MLKEM768. It stays, since X25519 alone
would give up protection against later decryption. One context for all clients of a process was rejected: only a load generator
has many.
