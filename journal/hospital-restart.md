# The return of a restarted hospital

## Problem

Killing the busiest hospital and restarting it after 1 s added 3.2 s to Burst's p99; the target is 2 s. A local restart showed
three serial phases after the spawn:

| Phase | Seconds |
|---|---|
| The node's imports and storage | 0.5 |
| The imports of the workers' template, started by the node. The election and the hub session (0.3) overlap them. | 0.6 |
| Each worker compiles each statistic that it meets: 19 ms each, and 0.1 s to load DuckDB for constant folding | up to 0.9 per worker |

We had expected the election and the hub session to matter. They were not on the critical path.

## Options

| Option | Verdict |
|---|---|
| **Spawn the template before the node's own imports** | Chosen. It moves 0.2 to 0.3 s of imports off the path. |
| **No garbage collection during the node's imports** | Chosen: 0.29 and 0.35 CPU s became 0.24 and 0.25. The template showed no clear gain. |
| **Keep compiled plans in files** | Chosen. Reading takes 0.18 ms against 19 ms, over 94 statistics. Executing them took 0.79 s either way, with equal values. |
| Compile in the template before it forks | Serial, and delays the first run by all 40 statistics |
| Put plans in the log | A replica would execute a plan that it did not compile, perhaps from other software |

A file is used only if its checksum matches a key of the statistic, the schema and the engine's version, and the release is
compared with the approved one on every load. Files are direct-mapped onto 4,096 names, so nothing has to prune them.

The import of aiohttp for the metrics endpoint blocked the event loop for 0.25 s during the first election. It now runs in a
thread. That gain was not measured.

## Measured

Two hospitals of 4 million rows on 4 shared cores, 60 runs of seed 11, three bursts of one start, both changes together:

| | p99, s | Workers' CPU s |
|---|---|---|
| No fault | 0.26, 0.27, 0.27 | 0.8, 0.5, 0.5 |
| Restart, before | 2.66, 2.97, 2.66 | 4.1, 4.3, 3.7 |
| Restart, after | 2.18, 2.23, 2.20 | 2.7, 2.3, 2.3 |
| Only the leader killed | 0.31, 0.37, 0.52 | 0.8, 0.6, 0.7 |

What remains after the 1 s outage is Python's imports, mostly NumPy, sqlglot and cryptography.
