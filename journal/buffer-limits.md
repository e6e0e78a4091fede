# Limits in bytes on what a server buffers

## Problem

A suspended client with 200 reads of a 9 MB result took a hub replica from 190 MB to 2.4 GB. The server stopped reading from a
client that did not read, but the 200 calls had already arrived in one packet.

## Options

| Option | Fault |
|---|---|
| Refuse a reply that does not fit | A running client retries all of them, so the work is quadratic |
| Only close the largest connection | It also closes running clients that ask for much at once |
| **Reserve a reply's size before building it** | The handler must know the size, which the hub does from its metadata |

A connection has one reservation at a time, and a process 64 MiB in all. A reader that stalls is closed only if another waits.
Closing the largest connection remains as the limit for everything else, partly received calls included.

`python -m benchmarks.suspended_reader`, one run each: the private memory of a hub node with its gateways, for a result of 9.4 MB.

| Reads | Before | Peak | After the client resumes |
|---|--:|--:|---|
| 200 on one connection | 79 MB | 120 MB | All answered |
| 200 on 200 connections | 101 MB | 326 MB | 76 answered, and 124 disconnected, which a client retries |
