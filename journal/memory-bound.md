# A bound on a run's memory

## Problem

A run that exhausts a worker's memory shows as `failed` and is not charged. If one patient's rows decide that, it is a
free and exact bit. The limit of 2^24 rows per operator closed this for narrow joins only. Reading the executors
showed five other ways to the same failure:

- Wide rows. A row may carry 50,000 terms and texts of 16 KB, through a join, a union, a constant table or a window.
- Many heavy patients in one DuckDB statement. Its in-memory database had no limit, and DuckDB's limit omits some
  allocations, such as a quantile's values.
- The first block of the kernels, whose size is guessed before anything is measured.
- Lookup tables over a dictionary, to which one patient can add 100,000 texts.
- One patient under the 450 MB limit of a DuckDB cache file.

## Options

| Option | Verdict |
|---|---|
| Catch the failure and skip the patient | Whether she fits depends on dictionaries and code widths, and so on other patients |
| A static bound for both executors | The kernels' blocks would shrink to about 9,000 rows for a selective self-join (on paper), and every change to an operator would have to update the model |
| A counter in the kernels' allocator | It misses NumPy's arrays, Python's strings and the tables |
| **An enforced limit for the kernels, and a static bound for DuckDB** | Chosen |

The kernels may fail freely, because DuckDB gives the same result. They run under `RLIMIT_DATA`, 2 GiB above what the
process has when an execution starts, which costs one read of `/proc` and three system calls. An absolute limit
would not work: the size of the data segment does not shrink after DuckDB has run. A failed execution starts again
with smaller blocks rather than continuing, so no total can be half updated.

Only DuckDB must never fail. The compiler adds up what each of its operators stores, as a polynomial in the
patient's row count. The polynomial gives the largest patient who is included, and the patients of each statement.
A stored text counts as 256 bytes, which an earlier entry expected to leave out ordinary patients. It does not,
because only operators that store rows are charged, and only for the columns that are read above them: the limit is
unchanged for all 65 request files in the repository.

## Measured

One patient with the most rows that the bound admits, and codes of 256 bytes. Growth of resident memory in MiB, one
run each on a shared machine.

| Statistic | Rows admitted, before and after | Bound | DuckDB | Kernels, with their fallback |
|---|--:|--:|--:|--:|
| Self-join | 4,096; 4,096 | 2,560 | 1,343 | 129 |
| 3 long texts of pairs, through a window | 4,096; 172 | 4,077 | 3,287 | 41 |
| 12 long texts, no join | all; 7,452 | 4,095 | 2,712 | 1,516 |
| 200 columns of pairs | 4,096; 906 | 4,095 | 2,936 | 3,369 |
| 30 medians of pairs | 4,096; 2,442 | 4,095 | 2,907 | 2,932 |
| Long texts in groups of pairs | 4,096; 210 | 4,084 | 2,209 | 18 |
| 100 columns of a union of 50 | all; 9,232 | 4,095 | 861 | 386 |

The table predates a doubling of the charge for texts under construction, whose arenas double: a filter on 150 long
texts had come within 1% of its bound.

**Wrong guesses.** The first model counted an expression's vectors once. DuckDB copies them for each branch of a
union below it, and the test found 213 MiB against a bound of 144. The first limit applied to each attempt of the
kernels, and memory that the allocator kept raised the base of the next.

## What remains

The factors are measured on 16 statistics, not proved, so the test has to pass on each new DuckDB. They omit the
caches of regular expressions. The bound is for one worker, and a machine with less memory than its workers' bounds
can still run out. Time remains outside the guarantee, and a missed deadline is not charged either. DuckDB's
statements are now smaller for self-joins, which may make it slower as a baseline; that was not measured.

## Reserving the bound before a scan

Other programs could take memory after a job was admitted, and the scan then failed only if it met a large patient. A worker now allocates and writes
the vectors of the largest admitted patient before each scan, and glibc keeps the pages. This had been rejected as too slow, because the bound for pairs was
1.2 GiB. With the plan's limit on pairs and the schema's on rows it is 208 MiB. Writing resident pages again takes 1 ms for that, and 0.02 ms for an ordinary plan.

| Option | Why not |
|---|---|
| Hold each worker's whole share | 384 MiB to 8 GiB for every idle worker |
| Chunks of 2 MiB, not one allocation | Built first, for fear that small retained objects would make the heap grow by the whole bound again. But chunks fit gaps that her vectors do not: with gaps of 4.1 MiB the reservation passed, and a patient of 1,500 rows failed. After 109 scans with retained objects, one allocation left 474 MiB resident, and chunks 475. |
| Reserve outside the padded time | Its page faults depend on what the last scan left resident |
| Return memory when the CPU time is low, as other processes do | The next scan's page faults would show that CPU time. A worker waits for an interval without a task. |

DuckDB and Python's text objects have allocators of their own, which cannot use those pages. That part is open, with an expected failure in
`tests/privacy/test_large_patients.py`. The tests limit the address space; the kernel's out-of-memory killer was not tested.

## A share can shrink after the leader has read it

One full-size Burst declined a run of a pair plan as `failed`, without any fault. The plan needs 2,001 MiB, and is the only one of the 40 that needs over
384. Burst leaves about 26 GiB available, so the first three workers of a node get 8 GiB each and the fourth gets about 2. The hospital had four. The leader
assigns jobs by shares that are up to 5 s old, and a node measures them again when a job starts. Two refusals by fourth workers then made a majority,
although nine workers had the memory. That run's log was not kept, but a later run under memory pressure had the same refusal: "2,001 MiB, and a worker has at most 384".

Now only a failure on a replica's first worker counts against the replica. Treating the refusal as a lost attempt was rejected, since that marks the
peer as down and makes the others load its segments.

## The bounds and shares in release 0.6

A run that failed for lack of memory would reveal, without noise or a debit, that some patient has many rows.
So a worker's memory is bounded whatever a patient's rows:

| Part | Bound | Past it |
|---|---|---|
| A compiled scan | 4 GiB, for the largest possible patient and dictionaries of up to 100,000 texts | DuckDB executes the statistic, on any data |
| DuckDB | 4 GiB, and 512 MiB for intermediate results | Fewer patients in each statement |
| One patient in DuckDB | The same | [She is left out](../docs/sql.md#patient-logic) |

Whether a patient is left out depends only on her own rows and on the SQL, so the sensitivity is
unchanged. No statistic in `examples/` leaves out a patient with up to 4,096 rows. Both bounds are computed
from the plan, with factors that `tests/query/test_sql_memory.py` checks against resident memory.

An import admits 250,000 texts in a column, and the share that a plan needs covers the lookup tables of that many. A join with up to 400
constant rows has tables for each row, so the widest need over 8 GiB, and run only if `worker_count` leaves the first worker that much.

A node gives its workers seven eighths of the machine's memory, or of its control group's limit, but, beyond 384 MiB each, no more than other programs leave available when a job starts. Up to a quarter of that, and at least 384 MiB each, is
divided equally, and the rest raises the first workers to 8 GiB. The first gets any remainder. `ulimit -v` and `-d` lower a worker's share. With less than 8 GiB, the statements of
DuckDB shrink in proportion. [Arrays](../docs/memory.md#capacity) take part of that memory by their nominal size, and return it to a plan that needs it.

A plan runs only on workers whose share holds the largest possible patient: 0.2 to 0.4 GiB for ordinary statistics, 0.6 GiB for them in DuckDB, 2 to 4 GiB for pairs, and up to 6 GiB for pairs in DuckDB.
From 7.3 GiB on, a node's default worker count leaves one worker that much; a smaller node has at most two workers.
If there is none, the run is `failed` and uncharged before any row is read, and the leader logs the memory that it needs.

Before a scan reads a row, its worker allocates and writes the memory that the kernels can need for the largest patient whom
the schema admits. The scan then uses those pages, so a
lack of memory fails a run whether or not that patient exists.
The reservation does not cover DuckDB or the texts that a function builds, so give each node on a shared machine a control group,
such as systemd's `MemoryMax`, and limit the other programs too.
