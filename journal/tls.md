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
