# A few statistics decide a burst

## Problem

On `benchmarks/evaluation`, Burst's workers used 1.6 times the CPU time of 0.2, although the engine was faster on every other set.
We suspected page faults on sealed memory, the allocator, small batches and lost hedges. All of those guesses were wrong.

A trace of every scan in a smaller Burst (8 Xeon cores, 2 hospitals, 80 million rows, 330 runs, seeds 23 and 311) gave these CPU seconds:

| | 0.2 | 168bdbac |
|---|--:|--:|
| All scans | 22.7 | 34.3 |
| Of that, system time | 0.3 | 0.2 |
| `hba1c_slope`, 5% of the runs | 3.7 | 15.7 |
| The other 39 statistics | 19.0 | 18.6 |
| Page faults in scans | 84,000 | 90,000 |

That statistic takes `regr_slope` over `days / 365.25`. To keep the digits of small doubles, the compiler had begun to rescale each patient's values
by a power of ten. The engine computed that logarithm and power for every row, and again in each of five programs.

A typical statistic takes 15 ms on 32 million rows, so one construct that takes seconds outweighs all others. We therefore wrote 46 further
short statistics over most rows, and followed the slowest. `benchmarks/evaluation` has now been profiled, and is no longer unseen.

## Each change's gain

CPU ms of one run on 32 million rows. The host was shared, and equal runs differ by up to 20%.

| Change | Measured on | Before | After |
|---|---|--:|--:|
| The moments of `x / c`, `x * c` and `x::DOUBLE` are those of the exact `x`, scaled afterwards | `hba1c_slope` | 391 | 59 |
| | A slope of all blood pressures | 7,009 | 278 |
| | `stddev(hba1c::DOUBLE)` | 4,262 | 54 |
| A double that reads only a partition's aggregates is computed once per partition, and no program repeats a call of the C library (measured together) | `stddev(ln(total_cost + 1))` | 4,858 | 1,797 |
| `%` by a constant uses the division kernel | `stddev(total_cost)` | 1,092 | 710 |
| A window tests its input's columns first, and computes frames and shifts for the remaining rows | Visits in the year before each admission | 227 | 63 |
| | The last HbA1c before each admission | 239 | 130 |
| The first row of partitions with sorted keys needs no sort | The last visit of each year | 205 | 40 |
| A left filter on a text that the join equates also filters the right side | `repeat_test_pairs` | 163 | 89 |
| | A return with the same diagnosis, for one condition | 49 | 23 |
| A join searches its range of dates first, and sorts only the rows within one. It adds 0.26 ms to such a plan's p. | `repeat_test_pairs` | 89 | 52 |
| | `admission_after_emergency_discharge` | 54 | 41 |
| | A return in the same category within 90 days; within 3,000 | 260; 277 | 122; 262 |
| The last row by several keys compares each patient's last two rows, and all rows only after a tie | `latest_pressure` | 54 | 31 |
| Runs share the conjunction of two tests of one text, such as a filter and a key's test | `cancer_screening_volume`, batches of 6 | 21 | 17 |
| Runs that list the same few codes copy those rows out once | The same | 17 | 8 |
| | `joint_replacement_cost`, batches of 2; 6 | 22; 17 | 15; 8 |

The plan makes each of these choices, and the rows make none.

## Burst at full size

Commits ba74bd4 (0.2) and 6bf6320b alternated three times on 32 virtual AMD EPYC cores, with `benchmarks/evaluation`, `--seed 23` and one burst of
traffic seed 311. The later commit also has changes to the owners and the hub. Every run was complete. Values were checked only in the smaller
Burst, for all of its 660 partials.

| | 0.2 | 6bf6320b |
|---|---|---|
| p99, s | 19.6, 15.9, 18.1 | 13.8, 12.3, 15.2 |
| Workers' CPU s | 402, 356, 429 | 314, 297, 357 |
| Owners' CPU s | 52, 43, 53 | 63, 59, 77 |

The p99 is within 9% of all CPU time divided by the cores, so scheduling has little left to gain. The target of 6.5 times as fast as 0.3 would need a
fraction of that time.

On `benchmarks/unseen`, the smaller Burst took 7.7 s in 0.2, where a padded pair plan ends last. After the changes to joins it took 2.8 s, and 4.2 s with divided
hospitals. Each is one burst, and the last two were bound by CPU. That set was not repeated at full size.

## What gained nothing

These are means over about 100 statistics, alternated three times on eight cores at once.

| Option | ms per run | Without it |
|---|---|---|
| Blocks of twice the size | 17.9, 17.1, 18.0 | 17.1, 18.6, 17.4 |
| Blocks of four times the size | 19.5, 17.5, 18.4 | The same |
| Huge pages for the heap | 18.7, 16.9, 16.9 | The same |
| Rows in anonymous huge pages, against shared pages of 4 KiB | 22.0, 20.4, 18.4 | 21.6, 19.7, 18.9 |

The next three alternated within one process, and give the least of three times.

| Option | ms per run | Without it |
|---|---|---|
| A single run also copies out the rows of a few codes | 16.8 | 16.4 |
| A sparse selection copies a whole column before it reads a part of it | 16.4 | 16.4 |
| Batches of 2; 6 copy out the rows of any shared filter. Selective ones gain up to half, and others take twice as long. | 16.7; 12.2 | 16.2; 12.4 |

Larger batches on contended cores did not help either. A statistic's first scan took all queued runs, and parts lasted 0.7 s instead of 0.3. With
divided hospitals, the smaller Burst then had 128 to 137 batches instead of 210 to 232. Workers used 23.7, 26.9 and 23.5 CPU s against 23.5, 25.2 and
24.1, and the owners 0.4 s less. Three earlier pairs, before the last three changes above, had shown 4 to 17% less. It was not adopted, since a costly
first scan would hold its workers four times as long.

## What remains

- **The profile is flat.** Over 110 statistics, kernels take 54% of the time and the interpreter 28%. The largest kernel call, the wavelet trees'
  range test, has 7% of the kernels' time, and no other has 4%.
- **Dividing a hospital** raises the workers' time in the smaller Burst from 19 to 20 s to 23 to 25 s, and the owners' from 2.3 to 3.4 s. Binding is then 10% of the
  workers' time, and checking a run's signature in each of its four jobs 4%. Later bursts cost as much as the first.
- **One patient's sums of doubles** over all rows still take 0.9 s, and their variances 1.8 s. Each term is cast to two decimals, each program repeats the
  division, and each sum is split into halves to detect an overflow that the compiler has ruled out.
- **An index on `procedure_code`** could serve the six of 40 statistics that read it. It was not tried, since it changes the schema and needs memory.
- **A join that keeps nearly all rows** of both sides pays for its first search in vain. One such plan took 1.4 times as long as in 0.2.

A false alarm: comparing two `left(diagnosis_code, 3)` took 2.4 times one patient's estimate in `benchmarks.patient_time`, on the population of one value.
That patient has more texts of her own than an import admits. With 256 of them, the share is 0.51.
