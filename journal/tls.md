# TLS

## Problem

Each of a burst's 500 researchers opens a new connection. In a profile of Burst, the handshake was 48% of the
gateways' samples, and the handshake with its context 44% of the clients'.

## Options

CPU ms per connection, in memory, on a shared machine; mutual TLS 1.3 with Ed25519 certificates:

| Library | Client handshake | Server handshake | Client context | Sum |
|---|--:|--:|--:|--:|
| `ssl`, with the system's OpenSSL 3.0.19 | 3.02 | 2.88 | 1.25 | 7.15 |
| pyOpenSSL, with the OpenSSL 4.1 that cryptography bundles | 0.81 | 0.52 | 0.45 | 1.78 |

The second row also leaves the CA certificate out of the handshake, which `ssl` has no option for. Session
resumption was not tried, because a researcher's first connection has no session.

pyOpenSSL was chosen. It costs one small dependency and a 150-line adapter to asyncio, and makes speed and
cipher support independent of the operating system's OpenSSL. The fault tests' proxy still uses `ssl`, so the
two implementations are tested against each other.

## The cost of a message

On an open connection the wrapper costs more than the cipher. CPU µs to send and receive one frame of 900 bytes over
loopback, with caches flushed before each; the median of 150, taking turns on a shared machine:

| Record layer | µs |
|---|--:|
| None: plain TCP | 152 |
| `ssl`, through uvloop | 376 |
| pyOpenSSL's public methods | 296 |
| Those, without the read that ends in `WantReadError` | 265 |
| OpenSSL's functions on pyOpenSSL's handles, with a reused buffer | 205 |

The last was chosen for 0.1, and [later deleted](deferred-applies-and-tls-handles.md). The measured prototype read one record; `tls_records.py` makes one more call to find the end of the
input. It depends on private names of pyOpenSSL, so the version has an upper bound, and `test_tls_records.py` covers
split, large and modified records. Handshakes and certificate checks still use the public interface.

## The frames in release 0.6

A frame is a body length, a call id and a kind (4, 4 and 1 bytes), then the body. The kinds are hello, message, reply, interim reply, error,
progress notice, ping and health check. The last two carry the digest of the caller's revocation list: the first 8 bytes, as a big-endian integer, of the SHA-256 of
its serial numbers, sorted as text and joined by spaces. The reply has the node's list if that differs. A node ends a TLS handshake that offers the ALPN protocol
`riverbend-unless-list-DIGEST` with the alert `no_application_protocol`, unless its list is another one and not empty.
