# What the runs of a batch share

A batch shared only the predicates, groups and windows that read no parameter. To find the rest, the arguments of every kernel
call were hashed by content, in batches of six with random parameters.

| Share of the kernels' time | Examples | Holdout |
|---|--:|--:|
| Runs that repeat another's parameters | 1% | 14% |
| Other repeated calls | 9% | 20% |
| Those that remain after the changes below (with AVX2) | 5% | 5% |

## Design

Equal values of a parameter bind to the same operands and operators within a batch. The runs are sorted by their parameters, the
one with the fewest values first, and bound in reverse order. An operand that is older than a run's binding then belongs to a later
run too, and a newer one to no later run, so its vectors are freed at once. This also removed the extra binding before a worker's first batch.

A memo of kernel calls in C would be more general. It was not built: every run would still pay for the interpreter, and the first
would have to keep all its intermediate vectors.

## Each change's own gain

A worker's whole CPU time per partial, on 48 million rows and a shared machine. The versions alternated batch by batch on one
core, with equal results. Two equal versions differ by about 2% in a mean and 10% in one statistic.

| Change | Measured on, in batches of five | Before | After |
|---|---|--:|--:|
| Equal runs are computed once | Holdout; examples, AVX-512 | 16.8; 7.0 ms | 15.4; 6.9 ms |
| Filters, joins, narrowed inputs and bounds are shared, also by equal values | All 70, AVX2 | 11.0 ms | 10.2 ms |
| | `postoperative_infection` | 31.6 ms | 22.2 ms |
| Merged partitions are copied out once | All 70, AVX2 | 10.2 ms | 10.0 ms |
| | `injury_seasonality` | 20.6 ms | 12.0 ms |
| A shared double is compared with each run's limit by its codes | `pressure_spikes`, AVX2 | 62.3 ms | 41.6 ms |

Nearly all of the gain is in the holdout. In batches of two the second and third changes gain 1%. The size of a batch matters more than any of
them: a partial takes 21.8 ms alone, 15.5 ms in a batch of two and 10.0 ms in one of five, each as a worker's first execution.

## Not adopted

| Option | Result |
|---|---|
| Copying out any shared selection of under a quarter of a block | `joint_risk_targets` 14.5 to 9.1 ms, which the mean of 10.0 ms includes, and no other gain. A parameter could tune that threshold to one patient. |
| Testing the plain column instead of its wavelet tree, if several runs do | −1% for 8-bit columns, and nothing with 16-bit ones too |
| Blocks of 2, 4 and 16 times the size | −3%, +1%, +1% |
| A first block of four times the size | −1% on the examples, +2% on the holdout |
| Binding when a statistic is planned | A worker's first binding takes 1.8 ms instead of 0.45, about 5% of a burst. Planning is not padded, and binding reads private dictionaries. It would also only move work, and add some for the statistics that a worker never runs. |

No garbage collection ran in these batches. The operating system took 5% of the workers' time in a small burst; there are 60 page faults per partial.
