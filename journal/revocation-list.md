# Revocation at clients

## Problem

Only nodes had the revocation list. A researcher's client accepted a revoked hub node, and the aggregator accepted a
partial that a revoked key had signed.

## Learning the list

| Option | Fault |
|---|---|
| A file that the admin hands to 2,000 researchers | Nobody does that by default |
| The server sends it on connecting | A revoked server withholds it |
| Lists that expire | The authority is offline, and would have to sign daily |
| **Ask two replicas** | A second handshake per new client, which doubles its CPU time on both sides together: 3.2 to 6.5 ms on a busy machine |

A ping carries the caller's list number, and its reply any newer list. The first replies of a new or idle client wait up to
0.1 s for the second replica's answer, which overlaps the call. We considered skipping that replica for an hour after the last
check. It would halve the handshakes, but leaves a stolen key an hour, and benchmarks with many clients per machine would
gain more than real users. The second connection also pays for itself: it is the standby for failover, and dialing two
addresses at once passes a dead one without a timeout. Its handshake [later became conditional](one-handshake.md).

Whoever can block every honest replica can still hide a new list from a client. Only expiring lists would prevent that.

## Partials

Refusing every revoked signer would make all earlier results unreadable after a routine key rotation. So the revocation date is
compared with the run's start. The hub's time of admission could be backdated, so a generated idempotency key now holds the
researcher's clock, and she signs it. A timestamp field in the run was rejected: a repeated submission would differ from the
first, and noise derives from the run. A list number in the run would be stale at a client's first contact. With a key that
the researcher chose, the start is the hub's word.

That left a forgery open for every chosen key, and the clocks disagreed too. The run now has a field, `revocation_digest`, with
the count and hash of the list that its client had. Both objections to a field were weak. A repetition can already differ in its
deadline: the hub compares only the question, and returns the first signed run. And a stale list only makes the check as weak as
it was, since a wholly dishonest hub would not have sent a newer one. Runs of version 2 are still checked by their generated key.

## How clients learn of a revocation in release 0.6

Clients and hospitals ask two replicas for the list when they connect, and every few seconds while they call. If the second
gives no answer on connecting, they ask a third. They keep the list beside their certificate as `NAME.crl`, and
refuse a revoked node from then on. A client that reaches only
revoked nodes cannot learn of their revocation: copy `revocations.crl` to that name.

A client also refuses a partial whose signer's revocation was published before the run started, so publish a list at once.
Earlier results stay readable, whatever the clocks: two of the profile's hub replicas confirm a revoked signer's partial.
