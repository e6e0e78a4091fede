# Reading half the bytes

Background and method: [Snapshot layout, and the order of a patient's rows](engine-layout.md).

Traffic in which other examples were popular took up to twice the CPU time, so the aim became the plain
mean and the maximum. First reads of stored columns were 45% of the kernels' time. Of the mean's 34 MB,
about 20 were range tests on the date, the age and the pressure, which produce one bit per row.

Figures are on a shared machine, for 31 million rows with cold caches. Versions alternated in one process
with the same parameters and equal results. Differences under 3% are noise.

| The same code on the old and the new layout | Old | New |
|---|--:|--:|
| MB read, mean and maximum of the examples | 34.7, 178 | 18.8, 100 |
| CPU ms, AVX-512, mean and maximum | 7.9, 29.5 | 6.5, 22.9 |
| CPU ms, AVX2, mean and maximum | 10.0, 46.9 | 8.4, 41.6 |
| CPU ms for a batch of four, AVX-512 and AVX2 | 24.4, 43.4 | 20.8, 33.2 |
| Bytes per row, this snapshot | 34.1 | 33.1 |

A later run, with packed arrays tested in place and with faster operators on both sides, gave 6.7 and
5.6 ms (AVX-512) and 9.0 and 7.6 ms (AVX2); for `engine_requests`, 36.1 and 30.9, and 44.7 and 39.1.
Generating Burst's data took 89 s on 32 cores that were also used otherwise. `verify` rebuilds the trees,
and takes 15 CPU s for this snapshot instead of 11; a node's start only hashes the files.

| Change | Bytes per row | Own gain |
|---|--:|---|
| Wavelet trees | +3.1 | With the next row: 34.4 to 22.6 MB; CPU 3 to 5% on the examples, 10% on `engine_requests`. One date test took 2.2 ms instead of 10 to 12 while all cores were busy, and about 1.5 instead of 3 otherwise. |
| Sparse arrays | -4.4 | None. They pay for the trees; a gather from one costs about twice as much. |
| Patients of one size ordered by cohort, then by median date | 0 | 22.6 to 19.7 MB; CPU 4 to 8% |
| Arrays at half their width | -1.2 | 5 to 7% on six statistics, four of which read pressures |
| Length of stay and pressure in the diagnosis index | +1.5 | 7% on 11 statistics about cohorts |
| Adjacent patients are copied as one range | 0 | 3 to 5% on the same 11 |
| Packed arrays are tested and selected before they are unpacked | 0 | 5 to 8% on ten examples, of which unpacking had slowed six by up to 35% |
| `rank_bits` prefetches | 0 | that kernel: 40% |
| The runs of a batch share the entries of merged partitions | 0 | 8% on seven statistics, in batches of four |

A wavelet tree was chosen because the rows that remain undecided are stored densely at each level. With
bit planes, or with the month and then the day, one undecided row in 144 still touches a fifth of the
date's cache lines. The tree is balanced by row count, so it takes about the column's entropy (12.6 bits
for the date), and a one-sided test reads 2 to 2.5 bits per row whatever the distribution. It is bound by
`pdep` and its shifts, about 1 ns per word and level. In batches of four it is therefore only 1 to 4% ahead
of a shared scan, as long as bandwidth is not the limit.

## What failed in the second pass

- **Ordering patients by age or by year**, the first guess, saved 4 to 6% of the bytes and no measurable
  CPU. Most rows belong to patients whose visits span most of the period, so zone maps on the date would
  skip little. A patient's most frequent diagnosis saved 8%, and membership in the 12 to 20 partitions
  that recur most within patients 12 to 13%.
- **AVX-512 for the tree's bit fields**, as in `expand_bits`, took 15 to 30% longer than scalar code.
- **One unaligned load for fields of up to 57 bits** gained 17% on random bits and lost 25 to 70% on real
  trees, where long runs make its branch unpredictable.
- **Prefetching eight lines of each copied range** gained 10 to 19% on 32-bit columns and lost as much as
  12% on dates. The loop is probably bound by mispredicted branches.
- **Merging partitions of up to 35% of the rows** affects one example. It read 64 MB instead of 86, but took
  13% more CPU time alone and 20% more in batches.

## Estimated and not built

- **Trees with four children per node** would deposit a third fewer words and read a third more bits:
  about 3% of the mean.
- **Merging partitions into row order.** The multimorbidity example's partitions hold 15% of the rows, so
  it would read about 45 MB instead of 86. A scatter for each column would probably cost the CPU time
  that this saves, except where bandwidth is the limit.
- **One byte for the identifiers of patients with under 256 rows** would save 1 of the 2 bytes that
  unordered identifiers add. With those, Burst's data would take 35.7 bytes per row, and single
  hospitals up to 36.5.

What remains is mostly keys and values that are read under a mask of 10 to 50% of the rows, which touches
nearly every cache line.
