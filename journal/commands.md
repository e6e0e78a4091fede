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

## Repeated runs in release 0.6

| Command | Effect |
|---|---|
| `run submit REQUEST_ID` | Runs, waits and prints the result. Options: `--param NAME=VALUE`, `--dataset`, `--epsilon`, [`--margin`, `--relative-margin`](../docs/accuracy.md), `--deadline`, `--idempotency-key`, `--no-wait`. |
| `run wait ID` | Waits for a result. A [provisional result](../docs/hub.md#provisional-results) is shown meanwhile on stderr, as in `run submit`. With `--provisional`, it is the output and ends the wait. `--generation` selects one of two [results of a resumed run](../docs/researchers.md#if-the-hub-fails). |
| `run resume ID` | Continues an interrupted run, and prints its result, or the fit of which it is a round, unless you pass `--no-wait`. No hospital is charged twice. |
| `run show ID` | Prints the result, or each hospital's progress and any provisional result. |
| `run list` | Lists your runs. |
| `run report ID` | Prints the figures, data dates, contributors, epsilon and a methods paragraph of a run, or of the fit that it belongs to. `--output` writes HTML with a chart. |
| `model fit REQUEST_ID` | [Fits a model](../docs/studies.md#regression), or continues an unfinished fit. The exit code is 1 if it gives no estimate. |
| `comparison run REQUEST_ID` | Does the same for an [adjusted comparison](../docs/studies.md#adjusted-comparisons). |

Only `run submit`, `model fit`, `comparison run` and `catalog refresh` spend budget, and `run resume` after a power loss of the hub charges the hospitals that had not answered yet. If you have already run the same request with the same parameters,
datasets and epsilon, `run submit` offers that stored result, which is free, also if it is incomplete. The order
of a list does not matter. On a terminal it asks. In a
script it prints a note and runs again, unless you pass `--reuse`. An `--idempotency-key` that has a run always returns that run.
With `--reuse`, a new key names that stored result from then on. This also holds on other machines.
Without a stored result, `--reuse` lets hospitals [reuse released values](../docs/reuse-and-pacing.md). `--retry-excluded` does that for an incomplete result too.
It needs that run's `--epsilon` or `--margin`, and is refused if they differ or a contributor has imported since. It excludes `--relative-margin`, which would choose a new epsilon.
Ctrl-C ends the wait, not the run. After that or an outage, the command prints the key with which a repetition pays only once.
On a terminal it shows any warnings of `request check` and asks, unless you pass `--yes`. In a script it prints them
before the request's first run.

With two or more cores, `run submit`, `run wait` and `run show` start one child process, which
computes the intervals of derived values and ends with the command.
