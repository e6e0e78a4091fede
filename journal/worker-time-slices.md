# Workers that share cores

Background and method: [The control plane](control-plane.md).

150 workers and 123 replicas share 32 cores. `perf` showed only a third of the time in the engine's kernels and nearly
as much in the interpreter, far more than the same plans need alone. Workers were taking turns every few milliseconds,
each evicting the other's cache. Three bursts per row, one after another; the machine's own speed drifted by about 10%.

| Change | Workers, CPU s | Owner replicas, CPU s | p99, s |
|---|--:|--:|--:|
| None | 131 to 147 | 28 | 5.0 to 5.7 |
| Split a scan only when no task is running; freeze the garbage collector when idle | 134 to 141 | 30 | 5.4 to 5.9 |
| That, and a time slice of 100 ms for workers (**the slice was kept**) | 107 to 113 | 23 | 3.9 to 4.2 |
| Those, and blocks of 10 MB instead of 3 | 123 to 130 | 25 | 4.6 to 5.1 |
| The slice, and blocks of 2 MB | 116 to 126 | 27 | 4.4 to 4.9 |
| The slice, and 50 ms of tasks in flight per worker instead of 10 | 116 to 125 | 25 | 4.5 to 4.9 |
| The slice, and the hub delays pulls by up to 0.15 s during a burst | 111 to 124 | 25 | 4.4 to 4.9 |

The last two aimed at the owner replicas' 4 ms per partial, on the guess that small hospitals commit each hold alone.
Neither moved it, so both were dropped. A quarter of the replicas' samples are in socket writes, and the rest is flat.

DuckDB started 128 threads in each worker that opened it, despite `threads = 1`. `async_threads = 0` removes them, and
about 8 MB.
