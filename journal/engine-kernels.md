# Kernels and operators within patients

A burst was bound by CPU for any mix of statistics, and the harder statistics took nearly twice as long
with AVX2 as with AVX-512. A profile by kernel and caller showed two different problems. The dearest
examples spent most of their time in first reads of columns ([layout](engine-layout.md)). Statistics that
compute on many rows spent theirs in a few kernels far from their roofline, and in NumPy. To find more of
those, 68 further statistics were written in two batches; 25 of them took over 60 ms with AVX2.

All times are on a shared machine. Two versions alternated on one core with the same parameters, and all
results were equal. Ratios are new over old CPU time with AVX2 unless stated; those of short statistics
vary by 10 to 15%. A kernel's time is per row of 257,000 rows in the cache.

With the other hardware thread busy, an instruction takes about 0.13 ns, so a kernel's roofline is its
instruction count. Runs are skewed: a patient has 10 rows on average, but a row's patient has 34 (median
18, 99th percentile 247). Anything quadratic in a run pays for that tail.

## Kernels

| Kernel | Change | Instructions per row, estimated | AVX2, ns | AVX-512, ns |
|---|---|--:|---|---|
| Sum of runs, 32 to 64 bits | One running sum across runs, and differences at their ends. A tile whose total fits uses 32-bit lanes. | 3 | 1.18 to 0.35 | 0.55 to 0.25 |
| Sum of runs, 16 to 32 bits | The same | 2.5 | 0.70 to 0.28 | 0.35 to 0.21 |
| Maximum of runs, 16 bits | Byte shuffles from a table, instead of permutations across lanes | 2 | 0.44 to 0.22 | unchanged |
| Search | 32 searches in lockstep, then one register each | 7, and 4 for each halving | 3.5 to 1.5 | 2.8 to 1.4 |
| Sort, 8 bits | All lanes count their neighbors at one distance, with no loop per run | 10 | 4.1 to 1.6 | 3.4 to 1.4 |
| Sort, 16 bits | The same | 17 | 4.2 to 2.6 | 3.4 to 2.1 |
| Sort, 32 bits | The same | 30 | 5.1 to 4.1 | 3.9 to 4.0 |
| Distinct, 8 bits | The same, where runs are short | 4.5 | 0.86 to 0.59 | 0.86 to 0.52 |
| Merge | Four parts of the output in turn, because each step waits for the last | 7 | 3.4 to 1.0 | 3.4 to 1.0 |
| Division, 64 bits | An exact reciprocal needs no correction | 4 | 1.16 to 0.53 | unchanged |
| Sum or difference, 8 and 64 bits | No multiplication for factors of 1 and -1 | | 0.07 to 0.04, 0.49 to 0.26 | 0.04 to 0.03, unchanged |
| Scatter | Indexes are clamped in vectors | 4 | 0.65 to 0.54 | 0.74 to 0.60 |
| Set of 16-bit codes | Up to four chunks stay in registers | 1.1 | 0.20 to 0.17 | unchanged |
| Compressing and expanding bits | The carry flag selects the next word; unrolling | 0.22 | 0.025 to 0.021, 0.036 to 0.026 | unchanged |
| Counting bits | A carry-save adder | 0.03 | 0.006 to 0.004 | unchanged |

The sums and the maximum come from separate runs. Sorting 64-bit keys did not gain, and lost 25% with
AVX-512; in the portable kernels it takes three times as long, while narrower keys take a third to a tenth.

## Doubles

Each operation on doubles was several NumPy passes with a separate array of NULL flags, 6 to 12 ns per row
in all. Its arrays also shrank the blocks: one statistic made 23,600 kernel calls, and now makes 3,500.

Every result that is not finite is NULL, so NULL can be NaN, which the hardware propagates. Nested
operations, comparisons, `CASE` and casts are now one program that a kernel executes on tiles of 256
values. One kernel call per operation would have been simpler, but each would have left 8 bytes per row in
the block. A program of ten operations takes about 2.3 ns per row, nearly half of it to convert integers;
a logarithm adds 4 ns in the C library, which has to be DuckDB's.

Together with the sums, scans, searches and sorts above:

| Statistics | AVX2 | AVX-512 |
|---|--:|--:|
| A patient's mean or ratio, compared or averaged (five statistics) | 0.45 to 0.72 | 0.40 to 0.76 |
| A patient's standard deviation | 0.55 | 0.61 |
| A patient's median | 0.57 | 0.63 to 0.75 |
| Joins and frames on a range of dates | 0.66 to 0.85 | 0.75 to 0.84, or no change |
| Mean of `engine_requests` | 0.86 | 0.90 |
| Mean of the examples | 1.02 | 1.01 |

## Operators

| Weak path | Change | That statistic |
|---|---|--:|
| `GROUP BY patient_id, diagnosis_code` sorted, gathered and scattered every row | A table of stamps numbers the groups; counts, sums and extremes are added by number | 0.47; 0.70 with a sum of costs |
| `DISTINCT` or `GROUP BY` on a date and a code sorted both | Sorted keys cut the runs first | 0.23, 0.39 |
| `GROUP BY patient_id, sex` made a pass for each code | A block in which the key never changes within a patient is grouped by patient | 0.66 |
| `RANK() = 1` sorted | It selects the rows with the least key | 0.34 |
| A running maximum or moving mean built a range for each row | A scan, shifted; a difference of two if the frame has a start | 0.53, 0.68 |
| `FIRST_VALUE` built a range for each row | The partition's first row is repeated | 0.71 |
| A running total read its sort keys to find peers | A unique key has none | 0.80 |
| `LAG(x, 2)` and `ROW_NUMBER()` computed 32-bit indexes | Shifted bitmaps; a scan in the result's width | 0.83, 0.91 |
| `UNION ALL` | The faster merge | 0.80 |
| Years from months took 12 pages of shuffles | Lookups use the cell totals' table of steps | 0.63 to 0.87 |
| Distinct 16-bit keys | Stamps for a block of long runs, neighbors otherwise | 0.79 to 0.88 of neighbors alone |
| A date window around a patient's one row repeated and added each term, once for each end | The terms are added for each patient, and both ends are one test | 0.80 to 0.83 |
| Counting the patients of a join listed its pairs | They are listed when read | 0.60, 0.67 |

The second pass had tried stamps for groups and lost, because it then built a permutation from them.
Adding by group number needs none. Quantiles, distinct counts and ordered aggregates of such groups still sort.

## What failed

- **Comparing neighbors for all distinct keys** made 16-bit keys 25% slower than stamps. The estimate had
  used the mean run, but a register waits for its longest run, and with AVX-512 every unaligned load crosses
  a cache line. It stays for blocks whose mean run has at most 16 bytes, so distinct 16-bit keys cost about what
  they did before.
- **Two registers in each loop over neighbors** were equal for 8 and 16 bits, and 45% slower for 32 with AVX2.
- **A branch in the compression of bits** was 10% faster on a mask of constant density, and made statistics
  up to 22% slower. GCC 12 chose it despite `__builtin_expect_with_probability`, as it did when numbering
  groups, where the whole gain was lost. Both use a conditional move in assembly now.
- **Padding the tiles of a program** against aliasing modulo 4 KB gained nothing.
- **Loading eight indexes before storing** the sort's permutation gained nothing.

The new tests of extreme values found one bug before it was committed to main: `is_null ? NAN : integer`
has the type `float` in C, so a tile with an integer beyond 2^51 was converted with 24 bits.

## What remains

Sorting 32-bit keys (a patient's median cost, or ranks by cost) takes 3.5 to 4 ns per row, and such a
statistic over all rows 100 to 150 ms. A window that is partitioned by an unsorted key sorts, gathers and
scatters, about 5 ns per row. Numbering groups takes 1.5 ns and finding distinct 16-bit keys 0.8, both in
scalar loads and stores. In the examples none of these kernels but the passes over bitmaps reaches 3% of the mean.

With this work and that on the layout and the interpreter, AVX2 takes 1.13 times as long as AVX-512 on the
examples and 1.17 times on `engine_requests`, alternating on one core of a Zen 5 machine.
