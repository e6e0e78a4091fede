# Empty cells and limits move a result beyond its interval (open)

**Found by** a model's review of the project's own records.

**Symptom.** A moving average reads public cells that have no rows, and gives 5.67 where plain SQL gives 8.5. Rows cut
off from a few frequent patients bias a total while their cut-off count stays within its noise.

**Cause.** An interval covers the noise-free value of what hospitals release: every public cell, after the limits.

**Status.** The part about noised filters is fixed (bug-noised-order-intervals.md). No fix was attempted for these two.
Treating every cell that may be empty as possibly absent would cover the first, but would widen each window over small
cells, and the documented meaning keeps empty groups. For the second, two datasets in which one patient has K + 1 or a
million equal rows release the same distribution, so no useful interval covers both totals.

**Test.** `tests/aggregator/test_result_claims.py`, as expected failures: `test_moving_average_skips_empty_cells` and
`test_rows_cut_off_from_few_patients_are_covered_or_detected`.
