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

## NumPy in a child process

Threads cannot overlap imports, because of the GIL. The command used to import NumPy while the run executed, which hid at
most the run's 40 ms. It learns whether it needs NumPy only after all other imports, from the request.

| Option | Verdict |
|---|---|
| Intervals in Python or C | A second implementation, or other random numbers and so other intervals |
| Importing only a part of NumPy | NumPy does not support it |
| Forking once the request is known | Too late to overlap anything but the run |
| Forking before the client's imports, whatever the request (chosen) | Hides the whole import, but wastes it for a plain count |

The child calls the same function as the parent would. If it fails for any reason, the parent computes, so an error or an
integer beyond 64 bits needs no encoding. There is no fork on one core, in a process with threads, or in the Python API,
whose process is the user's.

Median wall times in ms, on two cores, with the versions alternating:

| Case | Before | All other changes | With the child |
|---|--:|--:|--:|
| `run show`, 21 rounds: a count | 322 | 291 | 313 |
| The same: an odds ratio | 446 | 423 | 347 |
| The same: quartiles | 416 | 387 | 339 |
| `run submit`, 3 rounds, both cores saturated and shared with the 39 nodes: the 17 plain examples | 455 | 419 | 486 |
| The same: the 23 others | 550 | 564 | 461 |

This is a trade-off. A plain count pays 0.14 CPU s for nothing, and without a free core it is slower than before. We kept the
child because the limit applies to the slowest statistics, and all of those but the largest tables need NumPy.

The target was **missed** on those two saturated cores: `python -m benchmarks.commands` gave a median of 0.54 and 0.55 s over the
40 examples, and 1.2 and 1.0 s for the 5,184 cells. There the hospitals' workers share the command's cores, and that run's
noise alone is about 1.2 CPU s, at 20 µs per value.

## A crash at exit

The first run of the benchmark failed: `dataset budget` printed its answer and died of a segmentation fault. It did not recur
in 120 tries. The kernel's log placed it in a second thread, reading a null interpreter to create a thread state. The
synchronous client ran uvloop in a daemon thread, and uvloop's callbacks acquire the GIL in that way, which is fatal once the
interpreter has been finalized. Any script that used `riverbend.connect` could end so. A C exit handler that sleeps makes it
certain, and is now a test.

Stopping the loop in an exit handler would hang any later handler that closes a client. asyncio's own loop needs no such
handler, and only the synchronous client changed.

## Inputs that nobody had tuned to

Nine new requests, with up to 9,999 rows, 79,488 values or 20,000 collaborators, went through ten commands and three console
pages each, on three hospitals. [console.md](console.md) already covers long lists of small entries.

| Case | Before | After |
|---|---|---|
| `request diff`, and the data owner's page of that request, if every second of 20,000 collaborators changed | 31 and 33 s, during which the console answered nothing | 0.4 and 0.5 s |
| `request dry-run` of a count, CPU | 0.98 s | 0.78 s |
| `dataset import --dry-run` of 100 rows, CPU | 1.08 s | 0.76 s |
| `request dry-run` of 57,024 values | 4.4 s | 3.4 s on two cores |

- `difflib` is quadratic or worse in the lines that match. Names that both requests have are now left out. Past a bound on
  its steps, the diff is one hunk from the first change to the last, which hides nothing. The slowest input that we found
  below the bound takes 1.5 s. Comparing lines as sets would be linear, but would hide moved SQL from an approver.
- PyArrow imports pandas whenever it is installed, so commands hide it. `sys.modules["pandas"] = None` does not work, since
  Cython's import returns that `None`.
- A dry run draws real noise for each dataset, at 20 µs per value, now in one thread per core. Simulating the total would be
  independent of the dataset count, but would be a second sampler.

Measured, linear in the input, and left alone:

| Case | Time |
|---|---|
| Python API: import and `connect`; the first run; later runs | 0.21 to 0.29 s; 0.05 to 0.08 s, or 0.17 s with NumPy; 0.03 s, or 0.05 to 0.09 s for 5,184 cells |
| `request check` and `request submit` | 0.4 to 0.75 s, of which the compiler's import is 0.16 s |
| `run show`, the result page and `audit verify` of 9,504 rows with five intervals each | 1.0, 0.7 and 1.4 s |
| `run show` with a text or date function above the aggregation, which loads DuckDB | 0.4 to 0.5 s |
| 500 debits of 5,184 values: `dataset ledger` as a table and as CSV, the ledger page, `audit export`, `audit verify` | 0.45, 1.9, 0.11, 1.1 and 1.9 s |
| `dataset import` of 3 million rows (265 MB of CSV), with the upload | About 18 s under a profiler, with a flat profile |

## Errors that name the option

`--deadline 0` answered "deadline_seconds must be from". Click's range types would repeat each limit, and cannot check what
the request or the hospital decides. Instead, every command replaces the first word of an `InvalidRequestError` with the
option of that parameter, if the command line gave it. A value from a file keeps the file's key.

## The fork on an idle machine

fdc6636 alternated three times with its parent on 32 otherwise idle cores, with one submission of each example per start.

| Seconds | Without the fork | With it |
|---|---|---|
| Median of the 40 examples | 0.36, 0.38, 0.37 | 0.37, 0.30, 0.32 |
| `odds_ratio`, which needs NumPy | 0.40, 0.42, 0.37 | 0.37, 0.28, 0.33 |
| `count_code_list`, which does not | 0.28, 0.32, 0.30 | 0.39, 0.34, 0.31 |

It stays, because it shortens the commands that are nearest to the limit.
