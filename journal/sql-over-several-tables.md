# SQL over several tables

## Problem

Every operator already took rows in patient order with a bitmap of the patients who have any. Only the block of stored
rows assumed that each patient has one, and that patients ascend by row count.

## Decisions

| Question | Options | Choice |
|---|---|---|
| Blocks | One per table, aligned by a merge; or one range of patients with a lazy view of each table | The second. No join, group or window operator changed |
| Row order in a union of two tables | By table, which the reference executor would need too; or by the row's rank within its patient | The rank. A branch's row numbers are shifted to the patient's offset in the whole dataset |
| An index on a concept id | A truth table has 2^31 entries. Matching `=` and `IN` syntactically would miss ranges and joined code lists | Run the predicate on the values that occur |
| Identifiers of different names | All ranks are comparable, so any two could be joined | Refused. `visit_occurrence_id = drug_exposure_id` would match within a patient here, and across patients in SQL |
| A third table with many rows per patient | Refuse as cubic, as with one table | Up to four. Studies join an event to its visit and observation period, and the row limit bounds each join by its actual inputs |

Whether one partition or a merge of several is read follows from the predicate, not from which values occur: one patient
with a rare concept would otherwise change the method, and so the time.

## Cost

`python -m benchmarks.engine --rows 10000000`, with and without `--schema omop`, on a shared machine: the five OMOP examples
took 6.4 ms of CPU time on average, and the 20 patient-level and temporal examples of one table 3.5 ms. DuckDB took 160 ms for
the former. The largest item was not the join: `IN` on a domain too large to tabulate took 4 of the 8 ms of the new-user cohort.
With kernels for that and for wide date ranges, three alternating runs gave 3.6, 4.0 and 3.7 ms, against 3.1, 3.0 and 2.9 ms for
Burst's mix on one table. The OMOP examples read 3.1 MB each and the mix 5.7 MB, so per byte read they cost 2.3 times as much.

## What the generator found

An empty table with a text column that cannot be NULL has a dictionary without any code, and a union of it raised an error. The
first patient in that table would have made the error disappear.
