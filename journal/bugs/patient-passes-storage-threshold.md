# One patient can change how a segment stores a column, or cause a slow recovery (open)

Recorded as known issues. An independent model reviewer proposed to take every column's width from the schema.

**How it shows.** A column is stored narrow or sparse if few enough of its values are unusual. The limit has a secret factor of 1 to 1.25. In a full segment whose other rows
are within that range, a patient's outliers end the narrow form with a probability of their number over about 16,000. Scans then take another time.

**The attempt.** One synthetic segment of 8 million visits was written without those forms. The time is the sum of the best of five scans for the 40 statistics of `benchmarks/unseen`.

| Forms | Bytes per row | CPU time, ms |
|---|--:|--:|
| All | 34.5 | 161 |
| No narrow one | 37.6 | 162 |
| Neither | 44.0 | 166 |

Changing all columns at once moved a scan by a median of 0.3 times the estimate p for one patient, and by at most 3.7 times. Without the narrow form alone, the expected failure would pass, but the sparse
form and the number of segments keep their thresholds. Without both, the rows take 27% more memory, and the Burst's cluster of about 100 GB would hardly fit its machine. So neither was adopted. Some threshold for the number of
segments has to remain.

**Left to do.** A reviewer judged that the memory is no reason to keep the leak, so dropping the forms is still the fix to land. Earlier snapshots need their readers. The tests of those readers,
in `tests/engine/test_storage_structures.py` and `tests/data/test_forged_snapshots.py`, then need a writer of their own, and the Burst has to be measured again.

**Earlier snapshots.** Declining runs on them until they are imported again would close their further cases, and stop every upgraded hospital that no longer has its files. That was not built.

**Engine errors.** The recovery bisects the patients and calls DuckDB. To hide it, every scan would need the margin of a plan in DuckDB, for an error for which no SQL is known.

**Tests.** The two expected failures in `tests/privacy/test_uncovered_channels.py`.
