# Results of requests from 0.1 claimed a precision that they lacked

**Found by** a model's review of the project's own records.

**Symptom.** A count of the cells that passed a noised filter had no interval, and so read as exact. The notice on such
requests did not say that their intervals can miss, and a data frame's exports dropped it.

**Cause.** The release that 0.1 compiled calls that column public and has no flag for noised selection, and the
aggregator relied on both.

**Fix.** The aggregator finds what depends on noise as it executes the plan, for every version. The notice says what the
intervals leave out, and `to_pandas` has it as a column. What hospitals release is unchanged, so what 0.1's limits cut
off is still not counted.

**Test.** `tests/aggregator/test_result_claims.py`:
`test_selected_cells_have_an_interval_although_version_1_calls_them_public`.
