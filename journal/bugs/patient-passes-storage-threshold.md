# One patient could change how a segment stores a column (partly fixed)

Recorded as a known issue. An independent model reviewer proposed to take every column's width from the schema.

**How it showed.** A column was stored narrow or sparse if few enough of its values were unusual. The limit had a secret factor of 1 to 1.25. In a full segment whose other rows
were within that range, a patient's outliers ended the narrow form with a probability of their number over about 16,000. Changing all columns at once moved a scan of that segment by a median of 0.3 times the estimate p for one patient, and by at most 3.7 times.

Bit planes had the same mistake, without a secret. The ninth text of an open text column ended its planes in every segment. On 4 million rows, a count under `LIKE` then took 1.7 ms instead of 0.7, with p = 0.31 ms. The 256th text widened its codes to 16 bits, which moved five statistics by up to 1.3 ms.

**Cause.** The writer chose each form from the codes.

**Fix.** It chooses from the schema. A nullable column without planes is sparse, with NULL as its default, and at first kept its wavelet tree, which [leaked too](one-value-changes-tree-search.md). The figures below include the trees. No array is narrow. A dictionary is filled up to 256 entries with texts that no row has, after which the 256th text moved those statistics by at most 0.1 ms.
The readers of the other forms stay for earlier snapshots, and `tests/engine/earlier_forms.py` writes those forms for the differential tests.

One synthetic segment of 8 million visits was written in each way. A time is the sum of the mean CPU times of about 40 statistics, in ms. The forms alternated in one process, on a loaded machine.

| Forms | Bytes per row | `examples` | `benchmarks/unseen` | `benchmarks/evaluation` |
|---|--:|--:|--:|--:|
| Chosen from the codes | 34.5 | 129 | 259 | 458 |
| All plain | 44.0 | 130 | 267 | 452 |
| Sparse if nullable, with no tree for those columns | 39.5 | 139 | 273 | 456 |
| Sparse if nullable, with a tree | 40.5 | 131 | 267 | 453 |

All plain would be simpler, but by calculation the Burst's arrays would take 89 GB, or eight more of its hospitals would have to divide their segments.

**Cost.** The `visits` rows take 17% more memory and disk, and the Burst's arrays by calculation 76 GB instead of 70, since `cluster up` lets 25 of its hospitals hold all their segments instead of 29. With all 29 it would be 82 GB.
An independent model tester's file with constant codes and no NULLs took 64 MiB instead of 37, or 73% more.
An open text column with few values takes 2 bytes per row, and a count over 4 million of them up to 0.7 ms more.
Synthetic `omop` rows took 47 bytes instead of 30 without the trees, and the same CPU time. Nominal sizes, p and margins are unchanged. A statistic that reads a nullable column with few NULLs can take
longer: one of the 121 went from 3.5 to 6.6 ms.

A small Burst of 120 runs of `benchmarks/evaluation`, on two hospitals with 12 million rows in all, alternated twice between the forms. Its p99 was 4.1 and 4.8 s before, and 4.4 and 4.0 s after. The workers took 2.9 and 3.3 CPU s before, and 3.0 and 2.8 after.
That does not measure the further divided hospitals of the full size.

**Tests.** `tests/privacy/test_storage_thresholds.py`, and `test_one_patient_does_not_change_how_a_segment_stores_a_column` in `tests/privacy/test_uncovered_channels.py`. Thirteen of their cases fail without the fix, and the two with 255 texts without the filled dictionary.

## What remains (open)

**The number of segments.** Add patients one at a time to a dataset of one segment. Unless a segment may grow without limit, and so outgrow a node's memory, one of them adds a segment. A secret can only hide
which one, and it does.

**A dictionary's size.** The 65,536th text widens a column's codes to 32 bits, which moved five statistics over 4 million rows by 0 to 2.9 ms, with p of 0.2 to 0.3 ms. Filling every dictionary up to 65,536 entries ended that step.
But two counts over a column of 255 texts then took 3.6 and 2.0 ms instead of 1.1, the `visits` rows would take about 5 more bytes, and each text function would be evaluated 65,536 times. That would slow every hospital for a threshold that few columns are near, so it was not adopted.
So this fix works, and is declined for its cost. The engine also rounds a dictionary's size to a power of 2 in combined keys, from the 257th text on. That step was neither measured nor attempted.

**The largest partitions of an index** get a bitmap of patients and decide the patients' order, and one patient can break a tie between two, or take one to the minimum size of an entry per 32 patients.
The attempt removed every bitmap from a segment of 4 million visits. For the common code I10, a count of patients took 0.13 ms instead of 0.14 (p = 0.18 ms), and a count of their visits 1.23 instead of 0.93 (p = 0.52 ms).
So one bitmap moved each by less than p, even for a partition far above either threshold, but a statistic can repeat such a test. Removing the bitmaps was not adopted: it slows ordinary cohorts, and the same tie still decides the
patients' order, whose effect was not measured.

**Earlier snapshots** keep the forms that their codes chose. Declining runs on them until they are imported again would close that, and stop every upgraded hospital that no longer has its files. That was not built. The upgrade guide and the changelog ask for a new import.

**Engine errors.** The recovery bisects the patients and calls DuckDB. With an injected error, a sum over 200, 100,000 and a million rows took 16 to 37, 19 to 24 and 41 to 70 ms, instead of 0.2 to 0.3. That is up to 130 times its p of 0.53 ms, and it grows with the
rows. To cover even that, every ordinary run would need a margin of about 3 s instead of 30 ms, for an error for which no SQL is known.

An independent model reader checked the arguments on segments, earlier snapshots and engine errors, and found them sound. The expected failures are in the same two files, with one for an index and one for an earlier snapshot.
