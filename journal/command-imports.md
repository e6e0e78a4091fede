# A command's imports

Background and method: [Command times, idle memory and a month of history](footprint.md).

The network is not the cost: the five calls of `run submit` take 30 ms, and the run 40 ms. The rest is imports, garbage
collection and exit.

| Change | Gain |
|---|---|
| Click in place of Typer, which imports Pydantic to convert arguments | 0.15 s per command, and 0.09 s of `--help` (0.18 to 0.09) |
| A collection threshold of 200,000, and `gc.freeze` before exit | At least 70 ms: one full collection fell inside NumPy's import |
| Import NumPy while the run executes | Up to the run's 40 ms |
| A Cornish-Fisher series for margins of more than 100 samples | 20 to 60 ms of each process's first quantile. It is within 5e-7 of the bisection. |
| The engine in place of DuckDB for `request dry-run` | 1.7 to 1.3 s |

Together, `run submit` of the diabetes example went from 0.82 to 0.32 s at best, and from 1.0 to 0.39 s at the median. What
remains is mostly other people's imports: NumPy 80 ms (only for derived values), cryptography and pyOpenSSL 50 ms,
asyncio 35 ms, Click with `inspect` and `typing` 30 ms.

[commands.md](commands.md) has the second round, which added `os._exit` after the exit handlers and moved NumPy's import
into a child process.

Not done:

- The Python API leaves the collector and OpenBLAS's threads alone, since the process is the user's. Its first run
  therefore takes about 0.1 s longer than the command's. Importing NumPy also makes each OpenBLAS thread spin briefly: 3 CPU s
  on 32 cores, once per process. `OPENBLAS_NUM_THREADS=1` avoids that.
- Means without NumPy would need a second implementation of the intervals.
- A wrong guess: the aggregator is not the clients' cost in Burst. Once warm it takes 0.9 ms per result over the 40
  examples, under 0.5 of the clients' 7 to 9 CPU s.
