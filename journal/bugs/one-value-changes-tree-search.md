# One patient's value changed the time of every range test on her segment

An independent model tester of storage added one row with `pressure = 300` to 7.5 million. Twenty filters above the other values then took 15.3 ms instead of 10.6, which is 9 times the estimate p for one patient, and 90 terms took 40 p more.
On a real cluster, her hospital was the slower one in 54 of 60 statistics. [Storing nullable columns in one form](patient-passes-storage-threshold.md) had extended this to columns with mostly NULLs.

**Cause.** A wavelet tree's leaves are the codes that occur, and its nodes split at their median. A search fills a constant if no leaf matches, and otherwise reads about two bits of each row.

**Fix.** Import writes no tree, so a range test reads the column's array whatever its values are. In the tester's measurement, the snapshot with her was then the slower one in 10 to 17 of 31 pairs, for each of seven statistics.
A tree whose shape follows from the domain was not built: a search would still read the rows of the nodes at its range's ends, and the trees had [gained only about 4%](../engine-less-work.md).

**Cost.** On one synthetic segment of 4 million visits, with the forms alternating on a loaded machine:

| | With trees | Without |
|---|--:|--:|
| Bytes per row | 40.5 | 36.9 |
| Sum of the median CPU times of `benchmarks/unseen`, ms | 160 | 167 |
| The same for `benchmarks/evaluation` | 273 | 282 |
| The statistic that lost most | 4.1 | 6.0 |

A statistic that only tests ranges loses more. Twenty such filters over 7.5 million rows took 25 ms, against the tester's 10.5 to 16. The Burst's arrays take 74 GB by calculation, and 28 of its hospitals hold all their segments.
An independent model reviewer alternated ten counts under one range test between the earlier forms and these, on 4 million visits. They took 1.1 to 2.4 times the CPU time, and at most 1.5 ms.
An earlier snapshot keeps its trees until a new import.

**Test.** `test_one_outlier_changes_the_length_of_no_array` in `tests/privacy/test_storage_thresholds.py`.
