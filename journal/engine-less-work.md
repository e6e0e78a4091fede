# Cliffs, shared work and less C

All times are CPU time on a machine whose load was between 25 and 190 on 32 cores. None comes from an idle machine.

## Cliffs

`python -m benchmarks.dialect --rows 1000000` times 185 constructs on all rows. A filter on one column takes 0.7 ns per row there,
binding included. The geometric mean went from 8.4 to 5.5 ns, and the constructs over 100 ns from 26 to 14.
[Joins](engine-searched-joins.md) have their own entry.

| Construct | 0.1, ns per row | Now | Change |
|---|--:|--:|---|
| `replace` on two text columns | 3,086 | 111 | Arrays instead of JSON; a hash finds a block's distinct rows |
| `week` of a date with a range of 126 years | 1,605 | 6 | Tables of up to 2^17 entries, where there is no kernel |
| `make_date` | 599 | 39 | NumPy. DuckDB's `TRY` takes 9 µs for each failure. |
| `left(total_cost::VARCHAR, 1)` | 516 | 89 | One expression for DuckDB, and a cast instead of `printf` |
| `GROUP BY patient_id, total_cost::VARCHAR` | 870 | 1,109 | **Slower:** Python sorts each block's texts |

Text that is computed for each row is still over 100 times the usual cost. Such a plan has its own cost class.

## Work that no parameter affects

Only 8 of the 70 examples and holdout statistics have a group, window or join without a parameter; they take under a quarter of the
time. A cache for each snapshot was not built. Its entries would be private to a worker, and a burst has about four partials for each
statistic and hospital, of which the frequent ones already form a batch. Building it would also need its own padded job.

The runs of a batch share such groups and windows instead. In batches of four, the dearest holdout statistic takes 21 ms instead of
0.1's 29, and `episodes_of_care` 10 instead of 18. Tables are also kept for each value of a text parameter, which took a regular
expression from 7.0 to 5.2 ms.

Bounding a sparse mask through its selected rows, instead of in place, gained nothing at densities below 1/12 or 1/50. Blocks of twice
the size gained 0 to 4%, and were not adopted, since an earlier measurement on all cores favoured small ones.

## Kernels

`experiments/kernel_ablation.patch` applies to 539fa52, and switches each method off in turn. The table gives the time without it,
relative to the time with it, on 16 million rows with AVX-512 and AVX2.

| Method | Holdout | Harder statistics | Worst statistic | Verdict |
|---|---|---|---|---|
| None, which shows the noise | 1.02, 1.02 | 1.01, 0.99 | 1.2, 1.2 | |
| Programs of doubles | 1.69, 1.49 | 1.16, 1.11 | 3.8, 2.9 | Kept |
| Sets in registers, for AVX2 | 1.00, 1.20 | 0.99, 1.00 | 1.7, 2.4 | Kept |
| The bound on stored patients | 1.10, 1.05 | 1.03, 0.98 | 2.2, 2.1 | Kept |
| Numbering groups | 1.02, 1.01 | 1.17, 1.07 | 2.1, 1.9 | Kept |
| Division | 1.06, 1.04 | 1.09, 1.05 | 3.0, 2.9 | Kept |
| Counting in place | 1.06, 1.02 | 0.99, 0.99 | 1.3, 1.2 | Kept |
| Ranges of patients | 1.04, 1.05 | 1.02, 0.98 | 3.1, 3.6 | Kept |
| Lookups in registers | 1.05, 1.02 | 1.01, 1.02 | 1.3, 1.3 | Undecided, kept |
| Wavelet trees | 1.04, 1.04 | 1.02, 1.00 | 1.3, 1.2 | Undecided, kept |
| Bounding two patients at a time | 1.03, 1.01 | 1.00, 0.96 | 1.2, 1.2 | Undecided, kept |
| Sums of few cells in lanes | 1.04, 1.03 | 1.05, 0.97 | 1.2, 1.2 | Removed |
| Conditions counted one at a time | 1.04, 1.00 | 1.00, 0.99 | 1.2, 1.2 | Removed |
| Prefetching in the cell totals | 1.03, 1.02 | 1.03, 1.01 | 1.2, 1.3 | Removed |
| The bound on 57 to 112 rows | 1.03, 0.99 | 1.00, 0.98 | 1.2, 1.2 | Removed |
| Distinct keys by neighbours | 1.02, 0.99 | 1.03, 0.98 | 1.3, 1.2 | Removed |
| Tables of steps | 1.02, 1.00 | 0.98, 1.02 | 1.2, 1.2 | Removed |
| Four merges in turn | 1.01, 1.02 | 1.02, 0.99 | 1.7, 1.3 | Removed |

The three undecided methods are at or under 5%, within the noise of it. The trees save bandwidth, so they need a measurement with every core scanning.

62726ea removed the seven. Together they had gained 1% on the holdout with AVX-512 and nothing with AVX2, 2% on the examples, and 3 to 5% on
the harder statistics. `visits_by_year_and_type` lost most, from 6.5 to 9.5 ms with AVX2. The kernels went from 4,606 to 4,275 lines.

## Scalar semantics

They were written five times. The lookup tables now call the kernel for doubles, and the aggregator calls that kernel and the tables'
logic. Three definitions remain: DuckDB's SQL, which is the oracle; NumPy for checked integers and logic; and the kernels.
