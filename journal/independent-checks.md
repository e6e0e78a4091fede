# Independent checks

The examples and the checker have the same author, so the examples cannot show that the manual is
enough to write a statistic. Likewise, the tests of the nodes send what the client sends. This entry
records two checks that start from outside: statistics written from the manual, and fuzzers.

## Thirty statistics from the manual

`tests/acceptance/statistics/` was written from `docs/sql.md` and `docs/requests.md` alone: 15
single-pass, 9 patient-level and 6 temporal. The comparison is with plain DuckDB on three hospitals'
generated rows, which never pass through a snapshot, at both ends of each parameter's domain.

| First attempt | Count | Cause and action |
|---|---|---|
| Accepted and equal | 24 | One of them also ranks its empty cells, as expected |
| Refused | 1 | The mean of a per-patient mean had no inferred range. The checker now infers it |
| A declared bound cut values | 2 | The author's error. The bounds were widened |
| A median of costs differed by up to 18 | 1 | Documented: one bin, here 200 wide |
| A window read an empty cell | 2 | Documented, see below |

No SQL was changed. The last row is the one that can mislead. A moving average over ISO weeks gave
5.67 for week 52 where DuckDB gave 8.5, because week 53 is a cell even in a year that lacks it.
Cells must be public, so the remedy is to declare the keys.

Over 300 simulated runs each, the intervals of the 69 noised columns covered the exact value 95.4%
of the time, from 90.7% to 100%. Exact quantiles and one age-standardized rate over-cover. In one
pass through a real cluster, 266 of 279 intervals covered it.

## Thirty more, held out

`benchmarks/holdout/` has the same mix and was written the same way, after the engine was tuned. All
were accepted at once, and none needs the fallback. Nine drafts asked nearly the same question as an
earlier file, judging by its name, and were replaced. On 1,000,000 rows of data variant 3 every
answer equals the reference. With their `[bounds]` widened, all also equal plain DuckDB.

## The engine, repeated after the third pass

The differential tests use small snapshots and three runs to a batch, and many new paths depend on size or density.
So a one-off driver varied the data as well: sparse, constant and all-NULL columns, values at the domains' ends,
domains at each code width's limit, up to 2,100 rows per patient, 1 to 5 segments, and the OMOP and Synthea schemas.
The reference reads the snapshot too, so each new snapshot was first compared with its input. Each statistic ran in all
three instruction sets, alone, in batches with other parameters and in parts, twice with random planner thresholds.

| Finding | Action |
|---|---|
| **Wrong counts in a batch**, such as 192 for 132, or a `ValueError`. Runs share the entries of several partitions, which are not in row order. Once one run had computed their `groups`, the next expanded its matches into them, and so selected other patients | Fixed in a9e6b8b with `Rows.is_in_row_order`, and tested. It took a run whose filter kept every entry of a block, followed by one whose filter did not |
| With recomputed hashes, a wrong `P/starts` passed `verify` and gave wrong results | `verify` compares it, since 945d3f7 |
| With recomputed hashes, a false `is_unique` passes `verify` and gives wrong results | Not fixed. It takes a faulty writer or a forged manifest, since the hashes reveal damage |
| Likewise, set bits past a bitmap's end pass `verify` | Not fixed. Execution refuses the snapshot with `SnapshotError` |
| An unverified snapshot with damaged `offsets` exceeded the CPU limit, 30 s under the sanitizers | Not fixed. `verify` checks that array, and the campaign below leaves it undamaged |

Commit 95b44d3, whose `src/` is that of f5845e9, with new seeds:

| Statistics | Rows | Compared with | Cases | Differences |
|---|---|---|--:|--:|
| Generated ones and request files | 1 to 700,000, in 229 snapshots | DuckDB | 4,358 | 0 |
| The same, under the sanitizers | Up to 70,000, in 16 snapshots | DuckDB | 437 | 0 |
| All 95 request files outside the holdout | 1.5 and 2.5 million, variants 1 and 2 | DuckDB | 479 | 0 |
| 65 of those files | 31 million | DuckDB | 82 | 0 |
| Batches of 4 and 8 runs | Up to 200,000, and 31 million | Single runs | 2,456 | 0 |

That is 147,682 compared results. In 928 of the 7,812 cases every value was zero. Another 45 needed the fallback, and
were not compared.

| Fuzzer | Cases | Failures |
|---|---|---|
| `frames`, `releases` | 30,000 streams, 20,000 requests | 0 |
| `hub_state`, `owner_state` | 42,249 and 47,578 applied commands | 0 |
| `sql`, `cluster` | 10,000 each | 0 |
| `snapshot`, `schema`, `import` | 10,000, 2,000 and 2,000 files | 0 |
| Damaged trees, sparse and narrow arrays and projections, executed under the sanitizers | 3,641 snapshots | No crash; 2 that `verify` accepted, as above |

## Related decisions

- [Fuzzers](fuzzers.md)
- [Histories under Burst](histories-under-burst.md)
- [A replica was healthy too early](early-health.md)
