# Snapshot layout, and the order of a patient's rows

A burst is 6,000 partials on 32 cores that share about 145 GB/s, so each core gets 4.5 GB/s. Bytes read
limit it before instructions do. The layout has 36 bytes per row to spend on reading fewer.

Times are CPU time on a shared machine whose load moved them by a factor of two, so each gain below was
measured with both versions time-sliced on one core: the plain mean of the 40 examples on 30 million rows.

## The bound decides the row order

The bound must not favour early or late visits, and windows and joins need dates in order.

| Option | Bound | Temporal operators | Verdict |
|---|---|---|---|
| Date order, keep the first K | K subtractions on a bitmap | no sort | Biased: a true 50% share of recent visits became 34%. |
| Hash order, keep the first K | the same | a sort in each | Not built. Sorting within patients later measured 2 to 3 ns per row, or 60 to 90 ms. |
| Date order, start at a random stored row | cheap | no sort | Biased under a filter: the first match after a gap is favoured. |
| Date order, cyclic window over the matching rows | about 2 ms when a million patients exceed it | no sort | Chosen. |

With n matching rows the window starts at `seed * n >> 16`, so each row is kept with probability K/n, up
to the seed's 16 bits. Kept rows are adjacent in time, which adds variance and no bias. A count without
keys skips the choice, since it is the sum of min(n, K).

A transposed layout (512 patients of equal size side by side, visit j of each in one register) would make
every per-patient operation a plain vector operation. It was not built: its cost follows all rows, not
the matching ones, and most statistics match under 10%. One idea remains from it: patients are sorted by
row count, so loops over runs predict well. That was not measured by itself.

## What each structure gains

| Structure | Bytes per row | Mean without it |
|---|--:|--:|
| Projections by diagnosis category and by visit type | about 15 | +66% |
| Bitmaps of patients for large partitions | 0.4 | +10% |
| Month column | 2.2, with its copies | +4% |
| Validity bitmaps | 0.5 | +2%; the completeness report reads 84 MB instead of 203 |

The patient bitmaps came from a profile: turning row numbers into patients took 1.1 of 9.4 ms. They and
the validity bitmaps would have passed 36 bytes, so an identifier that equals the row's rank is no longer
stored (34.3 bytes). Data whose identifiers do not increase with the date needs about 36.3.

## Considered and not built at first

- **Bit-sliced dates.** 13 planes save 19% of the bytes, and a comparison cannot stop early, since 512
  rows share a cache line.
- **Month first, day only in the boundary month.** An estimated 39 MB instead of 60, but a loss whenever
  the date is read afterwards.
- **Merging several partitions into rows.** Today their row numbers become a mask over the base rows
  (7% of the mean, against a scan), and other columns come from there. A merge would read a quarter of
  the bytes for code lists at about the same CPU. It is the next thing to try if bandwidth limits a burst.

## Related decisions

- [Reading half the bytes](engine-narrow-columns.md)

## The stored form in release 0.6

A snapshot is a set of segments of about 8 million rows. A segment holds whole patients, the smallest first,
each in the order of the schema's `order_column` and then of its tie columns. Every value is an unsigned code in the order of the
values, with NULL last. The schema alone decides a column's [form](../docs/formats.md): 1 to 3 bit planes, an array of 8 to 64 bits, or a bitmap with the values that are not NULL.

The dictionary of a text column without declared `values` depends on single patients. An import fills it up to 256 entries with texts that no row has,
so that one more text cannot widen a small column's codes. A test that no code satisfies is not folded to a constant, and the range of a result comes from its type or from the SQL.
