# Running out of memory was a free, exact bit about one patient

Found by the model-written [review of the memory bound](../memory-bound.md).

**How it showed.** With little memory, a median over pairs succeeded on a dataset with a small patient, and failed uncharged with one of 1,500 rows.

**Cause.** The bounds assumed 8 GiB for each worker. A node started one worker per core, and never compared that with its memory.

**Fix.** A node divides its memory, or its control group's limit, among its workers. A plan states what its largest possible patient needs, and
runs only on workers that have it. If none has, it is refused before any row is read, on any data. Blocks and kept tables shrink with a worker's share. A worker
reads its resource limits before its first scan, since the memory that a scan retains depends on the rows.

| Option | Why not |
|---|---|
| Equal shares | With 2 GiB per core, no plan over pairs could run |
| Reserve memory for each running job | An allocator keeps memory after a job, so the sum of the running jobs is no bound |
| Allocate the bound before each scan | Writing 2 GiB takes longer than most scans, and untouched pages reserve nothing |

**Cost.** A node with under 7 GiB refuses the widest plans, and one with under about 4 GiB those over pairs or in DuckDB. By default it starts at most one worker per GiB.

An independent model tester found that runs over pairs could take all of the few large workers, and that an example needed 7 MiB more than the others had. Every worker now
gets 384 MiB, and long jobs leave a third of the large ones free.

**Second fix.** Shares were fixed at the node's start, so a machine that other programs had filled since still admitted every plan. They now follow the available memory, measured at most
0.1 s before a job and rounded to 256 MiB. What the node's workers hold counts as available. Otherwise one run's large patient would decide whether another run is refused. A wide plan is therefore
refused, on any data, while other programs hold its memory. At first that held for every plan: an independent model tester found that 32 workers refused even a count with 4 GiB available. Each now keeps 384 MiB, and what is available goes to the first workers, or else plans over pairs failed with 12 GiB available.

**What remains.** Other programs can take memory during a scan, or those last 384 MiB. Programs in the node's own control group are not subtracted from its limit.
On a full machine, a large patient in another node's worker can decide a refusal. These are open, and the fix was tested only with a mocked reading of the available memory. Only limits on those programs, or holding the whole share all the time, prevent that. Leaving out the patient whose
allocation fails would put the same noise on two exact values, and the kernel usually kills the worker instead. `tests/privacy/test_large_patients.py` has an expected failure for it.

**Tests.** `tests/owner/test_worker_limits.py`.

**A failed attempt.** Reserving the texts of the largest patient before each scan, as for her vectors. With 4,096 rows and `lpad` to 300 or 900 characters, her scan still failed
under an address limit that a small patient's passed, also with 512 MiB more reserved. The kernels have DuckDB evaluate text functions, and it does not take the reserved
pages. Holding DuckDB's own 2 GiB would cost 1.8 s for each fresh reservation on a loaded machine. Declining such plans unless a control group guarantees their memory would refuse them on every default installation.

**Two further attempts.** DuckDB's allocator is jemalloc. It kept its pages with `dirty_decay_ms:-1` in `DUCKDB_JE_MALLOC_CONF`, and each variant then ran before a scan that could get only 2 MiB more. The patient had 4,096 rows. Times are CPU times on a loaded machine.

| Before each scan | `lpad` of every cost to 900 characters | The same, only at her age | Cost |
|---|---|---|---|
| Nothing | She fails | She fails | A small scan takes 3 to 9 ms |
| Scan a synthetic patient of her size | She passes | She fails | 10 to 70 ms |
| Fill the plan's bound in both allocators | She passes | She passes | 340 to 850 ms, and 776 MiB that the worker keeps |

The first hides only the patients whom the SQL treats like the synthetic one. The second works for these plans, at about 100 times the CPU time of a small scan and twice the plan's memory. Even `total_cost::VARCHAR LIKE '%7'` went from 3 to 32 ms, for every part of every run. A plan in DuckDB has a bound of
up to 6 GiB. The workers would themselves cause the shortage, so neither was adopted.
