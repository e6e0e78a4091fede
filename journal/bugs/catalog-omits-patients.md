# Queries of a catalog silently omitted patients and hospitals

Found by independent model testers of budgets and of recorded faults.

| Symptom | Cause | Fix |
|---|---|---|
| `condition LIKE 'E11.%'` gave 0 with the interval (0, 0) for 485 patients | Only `=` and `IN` on a bare key were checked | Every test that reads one key is evaluated on that key's values, and refused if none passes. |
| A total over two of four visit types was 7,491 (7,365 to 7,617) for 40,000 | A request counts the patients outside its keys only if its own SQL reads across cells, which a catalog's never does | A query that reads across such a key has a notice and an open interval, unless it names the values. |
| 800 (800 to 800) for 1,000 patients, of whom 200 had over 64 conditions | The starter catalog cut them off in its SQL, where no count sees it | `max_rows_per_patient` does it, and the cut-off count widens the interval. |
| A run on one of three datasets made every query `complete` with a third of the rows | The run's datasets counted as all | The request's do, and the others are excluded as `not_asked`. |
| A union of two selections of 108 cells was refused as over 250,000 rows | Each scan counted all cells | A catalog's cardinalities follow the number of values that each key keeps. Those of requests are unchanged, since they can affect a release. |

**Conditions.** A further model tester got 0 (0, 0) through a `UNION ALL` of constants or of selections, and with a range that two filters split. The first fix also refused
exclusions such as `NOT LIKE 'V%'`. The check now follows each branch and the filters below a test, and skips negated tests and labels.

**Keys.** Always releasing the count of patients outside the keys would give a closed interval where there are none. It was rejected because it would change every catalog's release,
and leave the published ones wrong. An author gets closed intervals by filtering to her keys, which the compiler then proves.

**The limit of conditions.** The first design chose the SQL's limit because a detected cut-off opens every interval above. But a sum that the overlap check accepts counts a patient
at most once, so it is short by at most the cut-off count. `bound_patient_totals` ends the interval there. Ratios stay open, and so do sums under a limit of one row, which the overlap check does not examine.

**Cost.** `python -m benchmarks.catalog`, one run each on a busy machine:

| Limit of conditions | Seed | Useful | Median half of the interval | Coverage |
|---|--:|--:|--:|--:|
| 64, in the SQL, as recorded for 0.4 | 1 to 3 | 95% | 319 | 91.7% to 94.8% |
| 64, counted | 1 | 64.4% | 1,796 | 98.8% |
| **128, counted** | 2 | 77.8% | 776 | 96.8% |

The first run covered 38%, which looked like a fault of the engine. 168bdbac had the same deficit: the synthetic rows had moved on to 2026, and the benchmark's exact counts
did not end at the catalog's year.

**Tests.** `tests/query/test_cell_queries.py`, and `test_a_run_on_some_datasets_names_the_other_hospitals` in `tests/hub/test_catalogs.py`.
