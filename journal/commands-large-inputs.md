# Commands on large inputs

Background and method: [The time of a command](commands.md).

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
