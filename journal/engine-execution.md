# Executing plans

DuckDB needs 0.2 to 11 s for the examples on 30 million rows; the target is a mean of 12 ms. The engine
is also judged on statistics that nobody has seen, so it has no code for a query shape.

Times are CPU time on a shared machine. Percentages compare two versions time-sliced on one core, on the
plain mean of the 40 examples. Times of single kernels come from separate runs and are rougher.

## Design

- **Every value is an order-preserving unsigned code, with NULL last.** Text, dates and doubles then share
  the kernels for comparing, sorting and grouping. A NULL bitmap per value would have doubled most calls.
- **Tables first.** An expression of one small column is evaluated over its domain. Its table is then
  inspected for a cheaper form, so `year(d) = 2020`, `d BETWEEN ...` and a `CASE` reach the same kernel.
  One mechanism, a coarser form of an operand, gives the month column, `COUNT(*) > 0` without counting,
  and `ROW_NUMBER() = 1` without sorting.
- **Everything is lazy.** A set operation on patients reads only bitmaps, with no special planning.
- **Python interprets.** About 450 kernel calls and the binding take 1.4 of 8.4 ms. An interpreter in C
  could save at most that.

The first version had a mean of 9.4 ms, and equalled DuckDB on all examples and 2,000 generated statistics.

## Each change's own gain

| Change | Gain |
|---|---|
| Blocks of about 3 MB of intermediates instead of whole segments | 8% |
| A conditional aggregate or patient count scans its own projection | 6% |
| Candidate patients mask a scan before its filter, instead of after | 2% |
| AVX-512 instead of AVX2 | 13% |
| AVX2 instead of portable C | about 4 times |
| Prefix OR without a negation (the `vpternlog` that GCC chose had a false dependency) | 0.56 to 0.12 ms per 30 million bits |
| Vector prefix sums in bit compression and expansion | 0.64 to 0.45, and 0.60 to 0.30 ms |
| Totals of few cells by bit planes and population counts | 48 cells: 10.8 to 4.4 ms per 30 million rows |
| Lookups of up to 2,560 entries in registers | 13.4 to 4.6 ms per 30 million rows |
| Parameter-free tables built when a statistic is prepared | about 2 ms of each first execution |

The examples hid weak paths, so 24 harder statistics were written (`benchmarks/engine_requests/`).

| Weak path | Change | That statistic |
|---|---|---|
| A variance divided 64-bit squares in NumPy | a division kernel | 154 to 70 ms |
| Groups on an unsorted key were sorted twice | a scatter restores their order | 118 to 90 ms |
| `date_sub` converted every date to a month | each distinct date is converted once | 380 to 63 ms |

Nested aggregates of two values, descending orders and running totals got cheaper forms at the same time;
their gains were within the noise of separate runs.

## What failed

- **A pool of power-of-two buffers.** Each size class kept its own maximum, 52 MB in all, and refilling it
  after an idle period took 9,900 page faults. Plain `malloc` with raised thresholds keeps 33 MB, takes
  2,200 faults, and is 1 to 4% faster.
- **Tuning the block size.** 1.3 to 3 MB are equal; 0.7 and 6 MB lose 7%. Carrying the size from one
  segment's largest patients to the next one's smallest made every first block 2.5 times too large.
- **Distinct keys by a running OR of 64-bit masks** took 22 ms where a table of stamps took 16. It stays
  for up to 32 codes.
- **Totals by one pass per cell over bytes** never beat a scalar loop at 48 cells.
- **Branch-free bit extraction in the portable kernels** gained only 4%; it was not their bottleneck.
- **`MADV_HUGEPAGE` on the mappings** raised the share in huge pages from 82% to 97%. Any gain was hidden
  by the noise of three alternating runs (8.6 to 11.5 ms without, 9.2 to 13.1 ms with), so it is not used.

## Where the first version stood

With cold CPU caches the weighted mean of the examples was 10.0, 11.3 and 13.2 ms in three runs, at one-core
bandwidths of 22, 17 and 14 GB/s, and 9.8 ms on differently distributed data. DuckDB took 1.8 s. With
warm caches the plain mean ranged from 5.5 to 13 ms with the machine's load. The 24 harder statistics
average 30 to 44 ms.

The mean partial reads 31.5 MB, a roofline of 1.4 to 2.3 ms. About half of the time is in the kernels that
first read a column, a quarter in passes over bitmaps, and a sixth in Python. The slowest examples bound
and add up more than half of all rows.

## Bugs that the tests found

After these fixes, 20,000 generated statistics equalled DuckDB in all three instruction sets, apart from
the few that fall back to it.

- A block with too many pairs was retried at a quarter of its rows, rounded up to whole patients. With one
  small and one large patient that never shrank. Two of 12,000 generated statistics hung.
- Row numbers have 32 bits whatever their range, and the set lookup refused more than 16. One of 12,000
  generated statistics raised an error. Every lookup now accepts any width.
- DuckDB fuses the multiplication and addition in `quantile_cont`, so one result in ten differed in the
  last bit. No generated statistic showed it; a direct comparison did. Logarithms and powers also call the
  C library now, as DuckDB does.
- The smallest integer modulo -1 is 0 in DuckDB, not NULL.
- The engine cut parts by rows and the reference by patients, so a part that fell back would have counted
  some patients twice. Both now take the same range of patients. This one was found by reading.

## Related decisions

- [The engine's second pass: the cost in a burst](engine-cost-in-a-burst.md)
- [The engine's third pass: the end of the pipeline, and the interpreter](engine-pipeline-end.md)
