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
