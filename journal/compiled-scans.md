# Compiled scans

## Problem

The interpreter takes 3 to 5 times the memory roofline, and is bound by instructions. One patient can add a median of 0.3 ms to its scan, and all padding is proportional to that.
It also has 4,400 lines of C. A compiler has to cover every plan before either can go.

## Rejected designs

These were measured on a prototype, as CPU ms for a run on 32 million rows.

| Design | Measurement | Reason |
|---|---|---|
| One scalar loop for each patient | 142 against the interpreter's 28 on `evaluation`, and 95 against 11 on `validation`. It won on none of 60 statistics. | A row takes 13 cycles, against 2.5 in the interpreter and 0.8 in lanes. |
| Fully oblivious scans, with no padding | 13.9, 12.9 and 9.9 on three sets, against 7.2, 6.9 and 4.8 for lanes that skip empty steps | They double the CPU time. Table lookups, cell updates and `exp` still depended on values, by 0.3 to 1 ms for the largest patient, so 4 to 28% of runs would stay padded. No noise would hide a defect of 1 µs. |
| Visiting a band of steps until every lane has left it, for frames and joins | 841 ms for one patient with 16,384 rows on one date | It is quadratic. |
| Table sizes and methods from the dictionary and from sample runs | | One patient's text would choose the code. |

## Design

A relation is a step count and a function that emits the code to read one step. A column's code is emitted where it is read, so filters and projections need no loop of their own.
Every value has a range, which gives the narrowest type. Five mechanisms cover the other operators.

| Mechanism | Serves |
|---|---|
| Records packed into words, and sorted by a network | Groups, windows, quantiles, distinct counts, unions, and restoring the row order |
| Registers with a reset | Aggregates, rankings, shifts and running frames |
| A search that gives each row a range, with prefix sums or a sparse table | Other frames, searched joins, and the kept pairs of a join |
| Tables that the host derives for a run | Text functions, keys and code lists |
| A list of pairs of steps | All other joins. Its heavy kernel has one lane, since two lanes' row counts would multiply. |

Each worker emits the IR itself, in a median of 15 ms, and the IR's hash names the object file. So no description of the inputs has to be stored or trusted, and the child process needs nothing but LLVM.
A compilation takes 0.3 s, including that process's start.

The executor's parts are not the interpreter's, so one batch must not mix them. The array groups of a task decide, which the leader takes from one worker's limits.
If most replicas then lack the code, the leader plans again for the interpreter.

## What made it faster

The first version was no faster than the interpreter. These are CPU ms on 16 million rows, in cache, from single measurements on a saturated machine whose speed varied by a factor of 2.

| Change | Statistic | Before | After |
|---|---|--:|--:|
| Every column in each index | `infarction_treatment_by_sex`, from memory | 13.4 | 3.4 |
| Permutations in place of gathers, for dictionaries of under 2,048 texts | `unspecified_coding` | 15.4 | 5.9 |
| A date's table by weekday or month | `weekday_profile` | 9.3 | 5.4 |
| Values of a patient computed outside loops | `hba1c_slope` | 53 | 35 |
| Short frames in registers | `pressure_spikes` | 65 | 16 |
| A search for the kept pairs | `repeat_test_pairs` | 64 | 36 |
| No sort by a key that is constant for a patient | `kaplan_meier`, from memory | 29 | 8 |

A gather of 32 lanes took 15 ns, twice as long as a typical step. The size class of a dictionary is a power of 2, which the interpreter's kernels already depend on.
Bounding the insertion sort by the fullest lane, and searching both ends of a range in one loop, gained less than the noise.
Vectors of 16 lanes on AVX2, which spill fewer registers, took 9.6 ms against 9.4 for 32 lanes over 50 statistics, and raised p.

## Results

The aim was half of the interpreter's CPU time. **It is missed.** These are means from `benchmarks.compiled_scans` on 16 million rows, read from main memory, without the spin after heavy tiles.
The machine was saturated: the interpreter's mean on `evaluation` was 12 to 13 ms in three measurements, and 23 ms in the fourth. So the table has two measurements of each lone run, and three bursts.

| Set | AVX-512: ms for a lone run, interpreted and compiled | Speedup of a burst in passes of 32 runs | AVX2: ms for a lone run | Speedup of a burst |
|---|---|---|---|---|
| `evaluation` | 12.4 and 8.9; 22.9 and 14.9 | 1.5, 1.6, 4.6 | 13.1 and 13.5; 12.9 and 13.5 | 1.0, 1.1, 1.9 |
| `validation` | 9.0 and 7.0; 8.1 and 7.1 | 1.0, 1.6, 1.7 | 7.4 and 7.0; 6.8 and 6.3 | 1.1, 1.2, 1.2 |
| `unseen` | 5.8 and 6.1; 8.6 and 8.3 | 1.0, 1.2, 1.7 | 10.0 and 12.0; 8.3 and 9.4 | 0.9, 1.0, 1.0 |
| `holdout` | 6.7 and 6.8; 7.3 and 7.5 | 0.7, 0.7, 0.9 | 11.2 and 14.1; 11.3 and 15.1 | 0.5, 0.5, 0.7 |

The tuning used statistics of all four sets, so none is held out any longer. A worker shares a pass only among the runs of one statistic so far.

With the spin, compiled scans cost more than the interpreter. In Burst on 126 machines, a partial took 37 to 39 ms of CPU against 25 to 27, with equal answers and a similar p99.
That run also had `scan_rounds`. Preparing its 20 statistics took up to 87 s on a node. Neither was profiled there.

On 16 million rows in 2 segments, the 19 statistics of `validation` that a worker takes need a mean of 2.9 ms without the spin and 8.0 ms with it, each as the least of three scans.
So **the spin is nearly two thirds of a compiled scan.** Compiling all 20 took 5 s, and building their three layouts took 7.6 s of CPU and 673 MiB. The layouts grow with the rows.

| Statistics | Count | Compiled | Notes |
|---|--:|--:|---|
| Examples and benchmarks, `visits` | 198 | 198 | A worker with 7 segments takes 168, and leaves the others to the interpreter for their heavy tiles or memory. |
| The same, `omop` | 15 | 15 | It takes 11. |
| Generated, seeds 10,000 to 11,399 and 12,000 to 13,399 | 2,800 | 2,550 | All equal DuckDB under guard pages, each in one of the three instruction sets. 1,278 have a nonzero value. |

The other 250 have a text function with too many inputs for a table. The interpreter leaves most of those to DuckDB too. No ARM machine has run the portable code.

## What the default needs

1. A smaller [fixed time for heavy tiles](compiled-patient-time.md#heavy-tiles).
2. Passes that several statistics share, in the worker.
3. A merge in place of the searches' gathers, and cheaper masks on AVX2.

## The methods in release 0.6

A worker gets all its scans of a round in one message. Runs that read the same tiles take turns on each block of 512 steps, so only the first reads it from main memory.
Each scan has its own limits, CPU time and errors. A part consists of whole segments.

| SQL | Method |
|---|---|
| A filter | A mask. After a test of codes, later loops skip the steps without a row. |
| A comparison, list or prefix of texts | Ranges of codes, which binding finds by bisection |
| Another text function | A lookup table, which DuckDB fills when a run first needs it |
| A group or window | Registers, after a sorting network if the stored order does not suffice |
| Any other frame, and a [searched join](../docs/engine.md#cost-classes) | A search for each row's range, and then prefix sums or a sparse table. `EXISTS` only finds the next row. |
| `EXISTS` within one table, on a range of the `order_column` that includes or adjoins the row's own value | A merge of both sides in linear time, with a quarter of a search's p |
| Pairs | A search for those that the bound keeps, or else every pair of steps |
| A join with a code list | A lookup of each code's rows |
| Totals | Masked additions for a few cells, and otherwise a queue of the kept rows |

The IR has no text of the SQL and no parameter. Of the rows, it depends only on the power of 2 above each dictionary's size and on the width of codes. Every index is clamped.
A child process compiles it within 6 s and 2 GiB when the statistic is planned. The node keeps the object code, under a checksum that is keyed by the IR, so a worker loads only the code of a plan that it has checked itself.

The last steps rely on nothing that the SQL compiler has inferred. Every patient's rows and cells are bounded, every value is tested for NULL, and every code is clamped to the component's range.
A kernel raises no error, since a failed run is not charged and would reveal the rows that caused it.

python -m tests.engine.compiled.filter_generator 0 1000   # filtered layouts against DuckDB
python -m tests.engine.compiled.campaign 0 5000   # compiled scans against DuckDB, under guard pages
python -m benchmarks.compiled_scans DIRECTORY     # their CPU time and their p
python -m benchmarks.compiled_patient_time DIRECTORY  # counted times against hostile tiles
python -m benchmarks.binding_time DIRECTORY       # padded times of binding against measured ones
python -m benchmarks.patient_time             # the p of DuckDB against measured times
python -m benchmarks.dialect                  # CPU per row for each function and operator
python -m benchmarks.engine                   # CPU time against DuckDB for each example
python -m benchmarks.engine --requests DIRECTORY --seed 5 --variant 2
```

`benchmarks/engine_requests/` holds statistics that are harder than the examples: most apply windows,
joins or groups to more than half of all rows. `benchmarks/holdout_omop/` has ten statistics for `--schema omop`.
