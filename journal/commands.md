# The time of a command

## Problem

`run submit` must take under 0.5 s. On a contended host it took 0.36 to 0.40 s for a count and up to 0.58 s for other
statistics, and only six examples were timed. [footprint.md](footprint.md) has the first round of this work.

A timeline of one command showed where 0.4 to 0.5 CPU s went:

| Phase | CPU ms |
|---|--:|
| The interpreter's start | 30 |
| Imports of Click, msgspec, asyncio, cryptography, pyOpenSSL and Riverbend: 340 modules | 270 |
| Keys, the handshake and the calls | 30 |
| Importing NumPy, for 23 of the 40 examples | 90 to 120 |
| Verifying and combining 12 partials | 12 to 29 |
| Printing | 3 to 6; 133 for 5,184 cells |

The imports' profile is flat, and Riverbend's own modules are about a sixth of it. The floor is therefore the libraries.

## Changes

All figures are from a shared machine. For CPU times, both versions ran at once on one core, in 7 to 21 rounds.

| Change | Its own gain |
|---|---|
| A child process imports NumPy and combines (below) | 50 to 100 ms of wall time for those 23 examples |
| A table is escaped and measured per column if it is printable ASCII, and common types skip the type checks | 113 to 38 ms for 5,184 cells, and CSV 76 to 39 ms. No import of Rich: 3 ms. |
| msgspec indents JSON. The standard library's encoder runs in Python when it indents. | 78 to 17 ms for 5,184 cells |
| `os._exit` from the last exit handler, after threads are joined and streams are flushed | 7 to 18 ms |
| `run` commands hide `ssl`, which asyncio imports if it can | 7 ms |
| `difflib`, `html` and three character classes are loaded on first use | 5 ms |
| asyncio's loop in place of uvloop, for the crash below | None measurable |

The output of `run show` for the 40 examples and 9 larger requests, in all three formats, is byte for byte the same as before.

Deferring `calendar` gained nothing, since cryptography imports it through `email`, and was reverted.

## A crash at exit

The first run of the benchmark failed: `dataset budget` printed its answer and died of a segmentation fault. It did not recur
in 120 tries. The kernel's log placed it in a second thread, reading a null interpreter to create a thread state. The
synchronous client ran uvloop in a daemon thread, and uvloop's callbacks acquire the GIL in that way, which is fatal once the
interpreter has been finalized. Any script that used `riverbend.connect` could end so. A C exit handler that sleeps makes it
certain, and is now a test.

Stopping the loop in an exit handler would hang any later handler that closes a client. asyncio's own loop needs no such
handler, and only the synchronous client changed.

## Errors that name the option

`--deadline 0` answered "deadline_seconds must be from". Click's range types would repeat each limit, and cannot check what
the request or the hospital decides. Instead, every command replaces the first word of an `InvalidRequestError` with the
option of that parameter, if the command line gave it. A value from a file keeps the file's key.

## Related decisions

- [Importing NumPy in a child process](commands-numpy-fork.md)
- [Commands on large inputs](commands-large-inputs.md)
