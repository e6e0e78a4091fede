# Derived tables

Every run repeats its statistic's parameter-free filters, groups, windows and joins. A **derived table** would hold their rows once
per snapshot, with only the vectors that the rest of the plan reads. It was prototyped, and not adopted.

`experiments/derived_tables/estimate.py` applies to bdc28d6. It moves conjuncts with a parameter above projections and joins,
and replaces each largest parameter-free relation. A scan whose parameter selects an index partition stays as it is. Its results
equal the engine's. Figures are CPU time on 30 million rows with AVX-512 and cold caches, on a shared machine.

## The gain of one table

| | 40 examples | 30 holdout statistics |
|---|--:|--:|
| Mean of a single run: without; with every table | 5.6; 5.4 ms | 13.4; 7.2 ms |
| The same in batches of three | 4.4; 4.4 ms | 9.1; 6.2 ms |
| Statistics that gain a tenth in those batches | 7 | 19 |
| What those save of all statistics' time | 8% | 37% |
| Their tables together, per row of the snapshot | 3.7 bytes | 9.3 bytes |
| A build, in single runs | 2.2 | 1.3 |
| Batched runs at one hospital that repay the builds of three replicas | 22 | 11 |
| Only tables of up to 0.5 bytes per row: saving; size; runs to repay | 5%; 0.7 bytes; 16 | 28%; 2.7 bytes; 7 |

The guess that most statistics would gain was wrong. Most filter on a parameter first, and the per-patient bound, and so all that
follows it, depends on that filter. A table with over half of the rows is slower than the snapshot, whose wavelet trees test a
range in 2 to 3 bits per row: `procedure_rate` went from 5.5 to 12.1 ms. Partitioning a table by a parameter's column was not tried;
a range would have to merge partitions back into patient order, which is the slow path that the best tables avoid.

## The gain on a real day

A request gets 17 runs on average, and Burst gives a statistic about four at each hospital. `simulate_days.py` gives one hospital
its share of 300 new requests and 5,000 runs a day, with Zipf's law over the integrated ones. A table is built once the runs so far would
have repaid it. The policy knows sizes and gains in advance, so it is optimistic.

| Cache per replica, bytes per row | Scan time saved, examples | Holdout, single runs | Holdout, batches of three |
|--:|--:|--:|--:|
| 1 | 2% | 10% | 10% |
| 4 | 2 to 3% | 17% | 12% |
| 16 | 3 to 4% | 24% | 18% |

## Decision

The disk target of 36 bytes per row leaves one or two for a cache, which buys 2 to 10%. Building every table at integration would
show more in Burst, but mostly by moving work out of the timed interval. A table's size is also a count of rows that the SQL can
tune to one patient, so admission and eviction would need noised sizes, and builds their own padding.

[Sharing within a batch](sharing-in-batches.md) takes part of the same gain, and keeps nothing.
