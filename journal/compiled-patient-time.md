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
