# Catalogs and the library

A new study's first count waited for every hospital's approval, and every researcher paid for it again. A catalog releases
a large table once, and queries of it are post-processing.

Figures are from `python -m benchmarks.catalog` on 8 cores of a busy machine: 12 hospitals of 3 million rows, the `basic` accountant, and
a tenth of the budget. The budget is multiplied by 10, which gives the relative noise of 30 million rows each. The full size was not run.
Each seed has about 1,000 counts of one condition, drawn by Zipf's law, with ranges of age and recency and a choice of sex.

## Who can open a run

| Option | Outcome |
|---|---|
| Publish the author's partial key | It opens all of her runs. |
| Upload the plaintexts | The hub would need to store and recover 1.8 MB more for each hospital. |
| A derived key for every run | The key is in a run's fingerprint, so idempotency keys of earlier releases would conflict. |
| **A derived key for catalog runs** | Chosen. A new client signs a run before it has the request, so the hub refuses its first attempt, which costs a round trip. |

The signed key is a network record, like a membership: every hospital stores it and returns it to a restored hub. Hospitals already return the
request, closure and partials, so an erased hub needs no author. The record with the latest admission time wins, because
the hub's sequence numbers change with the order in which runs return. A hub clock that was far ahead would therefore keep a run in force until then.

After a power loss, the hub withholds the cells of a hospital until it has reconnected. Serving them would be more available, but a rollback to machine images
looks like a reboot and can lose a revocation.

## Consent after a double loss

Reconnecting was first taken as proof of consent. That is wrong if the hospital has lost the revocation too: it declined runs until a new approval,
but the hub served its cells in 554 of 554 queries. A rule that hospitals enforce on runs needs a counterpart at the hub, since no hospital takes part in a query.

| Option | Outcome |
|---|---|
| Withhold cells while the budget needs confirmation | Confirming the budget would renew every catalog, also a revoked one. |
| Compare the stored approval's position with the loss | The hub keeps the first approval, which another hospital can return from a lost history with a higher position. |
| **Store renewals separately** | Chosen. Each report has the position of the last `LossEntry`, and only a later approval in the hospital's own reports renews. |

The hub can learn of a double loss first, from another hospital. It then withholds the cells until the hospital has recorded every origin in the roster.

## SQL over cells

Putting the catalog's SQL in a CTE would need the schema of the time, and the compiler may add counts that were never released. So the binder scans
the released table directly.

The aggregator simulates 80 replicates of each cell's noise, which takes over a second for 228,096 cells. A query therefore first selects along each key that a filter
reads alone, and adds up each axis that only sums read. All scans share one reduced table, so that their noise stays correlated. Merging
only some values of a key would reduce more, but gives cells of unequal noise.

| Query, with its call to the hub | Time |
|---|---|
| The first count, which downloads and verifies 22 MB | 0.4 to 0.5 s |
| Later counts: median, p99, maximum | 0.015 s, 0.022 to 0.037 s, 0.04 to 0.12 s |
| The 20 most frequent conditions | 0.02 to 0.03 s |
| A count written with `FILTER`, before and after its conditions were pushed to the scan | 0.81 s, then 0.02 s |
| A query that sorts every cell | 1.1 to 1.5 s |

## Distinct patients

A sum is allowed if its cells agree on keys that identify one row of a patient, by the compiler's unique keys. Refusing only sums across
conditions would be wrong: in `visits`, a patient also has several ages and years. The starter catalog takes them from her last visit with each condition.

## Conditions per patient

| Kept | Useful | Median margin | Median bias | Coverage of the count over all conditions |
|---|--:|--:|--:|--:|
| 32 | 98.1% | 162 | 0.36% | 47.8% |
| 56 | 96.0% | 284 | 0.02% | 90.7% |
| **64** | 95.1% | 325 | 0.01% | 93.4% |
| 64, on seeds 1, 2 and 3, which were not tuned to | 95.2%, 94.8%, 95.2% | 319 | 0.01% | 91.7%, 94.8%, 94.5% |

The first guess was 32. Its bias is small, but larger than the margin of a common condition. Each coverage comes from one noise draw that all queries
share, so it varies by a few points. `tests/query/test_cell_queries.py` checks it over 80 draws.

Release 0.5 [replaced this design](bugs/catalog-omits-patients.md). In 0.4, the limit was in the SQL and the title. As `max_rows_per_patient` alone, a few hundred such patients would be detected, and every interval would lose its upper end.
Real patients may have more conditions than synthetic ones. The keys are all 2,112 possible categories rather than the generator's, so there is room for four bands of recency but not for each year.

## The limit on cells

250,000 values are 2 MB. That fits a researcher's message when she returns a result, and 64 hospitals fit one result. Compilation takes 0.1 s and a scan of 4 million rows at most 0.02 s at each size.
The starter catalog's whole run takes 3 s.

| CPU time and added memory of combining 12 partials | 25,000 values | 62,500 | 250,000 |
|---|---|---|---|
| Counts | 0.10 s, 11 MB | 0.16 s, 30 MB | 0.53 s, 125 MB |
| Means | 0.24 s, 97 MB | 0.62 s, 241 MB | 2.5 s, 928 MB |
| A running sum | 0.49 s, 212 MB | 1.8 s, 542 MB | 9.4 s, 2.1 GB |

## The library cap

It covers all library requests together, since a cap for each would grow with the library. A hundredth of the budget would refuse a second run at the usual
epsilon of 0.1, and with a tenth, ten researchers could spend the year. The default is a twentieth. Pacing, not this cap, limits many researchers together.

## Publication in release 0.6

Only the author runs it. When she reads a result, her client publishes a key that opens that run alone, and `result.is_published` confirms it.
`catalog refresh` runs and reads in one step. The run that she submitted last, if it has a contributor, replaces the earlier one, unless it is a step of a relative margin that lost a hospital. A replaced result says so, and is not offered as an earlier run:
`run submit --reuse` with its parameters publishes its values again, at no charge. Imports do not change published cells,
and hospitals return them to a restored hub.

A refresh is served once more than half of the network's hospitals, or all that the request names, have stored its key. That usually takes milliseconds. While too many
are down, `is_published` is false and queries get the earlier cells, since a restore of the hub could lose the refresh. If the hub is restored in that state,
either may have been served last, so a query raises `UnavailableError` until enough hospitals have the key.

## Keys without cells, and exclusions, in release 0.6

A condition on a key that no cell passes is refused, such as `condition LIKE 'E11.%'` or `age_band >= 90`. A declared key can also lack cells for
values that occur, as `condition` does for the external causes. A total, share or ranking across such a key has a notice, and its interval is open, unless
the condition passes only values that have cells, as `=`, `IN` and `condition LIKE 'E11%'` do. The catalog's author avoids that by filtering the rows to the declared values.

| A hospital is excluded as | Cause |
|---|---|
| `revoked`, `removed` | It has revoked the catalog, or left the network. |
| `unknown` | It has not reconnected since a power loss or restore of the hub, so it may have revoked. Or [it and the hub both lost records](../docs/data-owners.md#after-a-long-outage-or-a-loss), and it has not approved the catalog again. |
| `not_asked` | The catalog's latest run named only other datasets. |
| `restored` | It and the hub have both lost its partial. The author's next read or refresh brings its cells back. |
| Another [reason](../docs/researchers.md#exclusion-reasons) | It did not contribute to the catalog's latest run. |
