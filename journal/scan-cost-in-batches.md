# The cost of a scan, fifth pass

Four costs were known: the interpreter and binding, shared copies that slowed some batches, single runs against 0.1, and groups by
a key such as sex. Only the second was removed.

The figures are CPU time per run on 48 million rows, with the AVX2 kernels, on a shared Zen 5 machine. Two versions alternated on
each of four cores, with equal parameters and results. One statistic's ratio has an error of about 10%. All statistics were profiled, so
none is unseen.

## Result

The table gives the mean time relative to 903692f. Differences of up to 3% are within the noise. The OMOP data had 16 million rows.

| Runs in a batch | Examples | Holdout | OMOP examples | OMOP holdout |
|--:|--:|--:|--:|--:|
| 1 | 0.98 | 0.99 | 0.99 | 1.00 |
| 4 | 1.00 | 0.99 | 0.98 | 0.98 |
| 16 | 0.95 | 0.98 | 0.98 | 1.03 |

Single runs of 0.1's examples still take 1.10 times as long as in 0.1, on 40 million rows. No burst was measured.

## Each change's own gain

| Change | Measured on | Before, ms | After, ms |
|---|---|--:|--:|
| Runs that filter an index's entries share a copy of the rows only from six runs on | `pediatric_feasibility`, batches of 4; 16 | 8.2; 6.3 | 6.5; 3.9 |
| | `telehealth_share`, batches of 4; 16 | 7.9; 7.4 | 6.5; 4.9 |
| | `monthly_respiratory_trend`, batches of 2; 4; 16 | 11.0; 7.8; 4.0 | 8.7; 8.5; 4.0 |
| A batch tests once for values clamped at either end | `blood_pressure_by_age`, batches of 8 | 20.8 | 18.8 |
| A batch tests once for rows without a cell | `top_diagnosis_chapters`, batches of 8 | 16.6 | 13.2 |
| A scan keeps each live predicate's partitions, and skips predicates on columns without an index | Examples, one of 48 parts, alone; batches of 8 | 1.40; 0.61 | 1.34; 0.57 |

Each choice follows from the plan and the batch's parameters, and none from the rows. Never sharing the copy was worse: in batches of 16,
`monthly_respiratory_trend` took 1.7 times as long, and `injury_seasonality` 3.5 times.

## Not adopted

| Option | Result |
|---|---|
| AVX2 selection and merging of planes with more predictable branches, and masks loaded by byte | 1% |
| Blocks that grow up to 200 kernel calls instead of 100 | 1% in batches of 8; 9% on six groups by a small key. Blocks of 4 MB [were slower on all cores](engine-scan-cost.md). |
| Shared sums in up to 32,768 cells instead of 4,096 | Nothing |
| Grouping by a small key with a table of group numbers | 1.6 to 5.3 times slower |
| Finding each code's first rows once in such a group | Nothing |

## What remains

- **Binding** is a third of a run on a sixteenth of the rows, in batches of six. No function has over 3% of the run. What no parameter
  affects is already kept.
- **`data_completeness`** with 0.1's request file takes 1.8 times as long as in 0.1. Its four bounds take 8.7 ms on 40 million rows, where
  0.1's one took 2.8. Each sample keeps other rows, so one bound would change the results.
- **`GROUP BY patient_id, sex`** takes 30 to 107 ms in three statistics, and would take half with the removed shortcut. Two designs by patient
  were considered and not built. Selecting the patients with one code is free only while the mask is full, so the first patient with two codes
  would add a copy of her whole block, which is the removed leak. Reducing all patients, and then those with several codes again, avoids that,
  but adds an estimated quarter for a key such as `visit_type`. A declaration in the schema would let the plan choose.
