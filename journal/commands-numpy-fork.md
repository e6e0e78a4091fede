# Importing NumPy in a child process

Background and method: [The time of a command](commands.md).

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

## The fork on an idle machine

fdc6636 alternated three times with its parent on 32 otherwise idle cores, with one submission of each example per start.

| Seconds | Without the fork | With it |
|---|---|---|
| Median of the 40 examples | 0.36, 0.38, 0.37 | 0.37, 0.30, 0.32 |
| `odds_ratio`, which needs NumPy | 0.40, 0.42, 0.37 | 0.37, 0.28, 0.33 |
| `count_code_list`, which does not | 0.28, 0.32, 0.30 | 0.39, 0.34, 0.31 |

It stays, because it shortens the commands that are nearest to the limit.
