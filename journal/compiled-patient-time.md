# The time that one patient adds to a compiled scan

## Problem

Padding is proportional to p, the most time that one patient adds to a scan. The aim was a median of 5 µs, and 10 µs for 99% of statistics, with light patients of up to 512 rows.

## Counting

Each emitted instruction adds its cycles, times the largest trip counts of its loops. Code under a loop or a branch that values decide is counted apart, and so is work on single lanes, such as `exp` or a queued row.
[One patient changes two tiles](tiles.md#the-order-of-patients). One may be new. In the other she may turn every empty step into a full one. So p is one tile, plus the variable part of another.

The first guess was that she adds only her own lane. She can add a whole tile: 512 steps of 32 lanes read over 100 kB, and hostile tiles of that height took a median of 12 µs. So 5 µs is impossible at 512 rows.
The second tile would drop out if a tile's time were subadditive in its patients. It is not, since one lane's left rows make a join read every lane's right rows.

Parts first had equal shares of a segment's steps. One high tile then moves hundreds of low ones to the next part, with all their work per patient. Each part now takes its share of the tiles of each height.
That moves one full tile, so the work on single lanes counts 33 times. It makes p large where many rows are kept in many cells: 440 µs for `surveillance_cube`.

## The limit of a light patient

These are the 130 statistics of `evaluation`, `validation`, `unseen` and `holdout`, on AVX-512, without binding.

| Rows of a light patient | Median, µs | 90% | 99% | Share within 10 µs | Synthetic rows of heavy patients |
|---|--:|--:|--:|--:|--:|
| The interpreter, for 16,384 | 304 | 698 | 1,263 | 0 | |
| 512 | 39 | 142 | 879 | 4% | 0.4% |
| 256 | 20 | 63 | 299 | 15% | 2.0% |
| **128** | 9.9 | 32 | 119 | 52% | 6.8% |
| 64 | 5.1 | 16 | 60 | 82% | 17.7% |
| 32 | 2.7 | 8.2 | 25 | 92% | 36.1% |

Heavy rows are scanned at their counted worst case, so 128 is the compromise. No limit reaches 10 µs for 99%.
A later change to the emitter lowered the row of 128 to 9.8, 22 and 119 µs. **The aim is missed.**

Binding adds 130 to 650 µs to 11 of the statistics, whose tables have an entry for each text of a private dictionary. With it, the three figures are 10.8, 99 and 671 µs. The median on `omop` is 28 µs.

## Heavy tiles

A segment's smallest capacity is 57,344 steps. Their counted time has a median of 2.8 ms for each run and segment, 7 ms at the 90th percentile, and 40 to 170 ms for searched joins.
The worker spins for all of it, so the median exceeds the scan of the segment's light tiles. This is the largest known cost of compiled scans.

## Counts against measurements

`benchmarks.compiled_patient_time` fills every lane with rows that pass the filters, on their own dates or on one date, or with random codes. It reads the tiles from main memory.
These are the 60 statistics of `evaluation` and `validation`, on AVX-512, on a saturated machine.

| Measured time over counted time | Median | 90% | Maximum |
|---|--:|--:|--:|
| A light tile of 128 steps | 0.38 | 0.61 | 1.33 |
| Heavy tiles | 0.47 | 0.73 | 1.19 |

Two statistics exceeded their counts, `years_with_contact` and `interrupted_weekly_series`, by under 1 µs for a light tile. One of three repetitions had a light tile over its count, and another had heavy tiles over theirs.
They are two of the three cheapest kernels, so the likely cause is that a core got less than the counted 10 GB/s. **The count is thus no bound on a saturated machine.**

Not measured: the counts for AVX2, the portable code and `omop`, and the difference between two neighbouring datasets' whole scans.
