# The worst constructs of the dialect

`python -m benchmarks.dialect --rows 2000000` had 13 of 185 constructs over 100 ns per row, against 0.4 for one filter. Now 7
are, and the geometric mean went from 4.2 to 3.4, partly through faster bitmap kernels. These are CPU times of single runs on a
shared machine. The first three rows were also timed in three alternating pairs elsewhere, with medians of 972 to 100, 836 to
364, and 228 to 56.

| Construct | Before | After | Change |
|---|--:|--:|---|
| Median of earlier visits | 1,008 | 59 | A wavelet matrix over each patient's ranks, instead of sorting all pairs |
| `GROUP BY total_cost::VARCHAR` | 941 | 380 | Keys and distinct counts number the texts by first occurrence, without a sort |
| `count(DISTINCT)` over 365 days | 183 | 36 | The same matrix counts the rows whose previous equal row is before the frame |
| `contains` of two code columns | 124 | 61 | Texts are decoded only for a block's distinct rows |
| `date_sub` of computed dates | 87 | 39 | Months from a table of one 400-year cycle, whatever the block's range of dates |
| `stddev` of earlier visits | 161 | 111 | The halves of a 64-bit sum are split without decoding |

The matrix is composed of existing kernels. It takes a pass for each bit of the block's longest run, so one long run adds a few
passes over one block, as it does for a sliding maximum. Patients are stored by size, so a block's runs are similar.

## A join with 150 patterns

`JOIN (VALUES ...) ON diagnosis_code LIKE pattern` took 10 s on 2 million rows. With `replace(diagnosis_code, '.', '')` it had not
ended after 9 minutes. They now take 19 and 267 ms at first, and then 1 and 3 ms. There were three causes:

- The memory bound let each row match all 150 patterns, which sent the plan to DuckDB. It now counts overlapping prefixes.
- The condition is a CASE with a branch for each pattern, and was bound whole for each of them. Now only the row's branch is.
- That binding was repeated in every run. It is now kept unless a parameter affects it.

## Not fixed

- Five joins list pairs, at 101 to 316 ns per row. Their condition cannot be searched, or their pairs are the result.
- `left(total_cost::VARCHAR, 1)` stays at 86, of which DuckDB's formatting is about 67.
- Grouping on a computed text still creates a Python string for each row (160 ns) and hashes it (200). Grouping inside DuckDB
  took 200 in all, but its hash table would meet DuckDB's memory limit on long texts, as an error that depends on the data.
  Arrow's dictionary encoding took 160, after an import of 0.4 s that workers avoid.

## Scalar semantics

Three definitions remain, and none can replace another: the SQL renderer is the tests' oracle, NumPy builds lookup tables
without DuckDB's millisecond per call, and the kernels process rows. The ranges of date parts, which were written three times,
are now written once.
