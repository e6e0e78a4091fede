# A bounded mean across patients was refused as an overflow

**Found by** an independent model tester of studies. `AVG(value_as_number * 18)` on OMOP was refused despite its
`[bounds]`.

**Cause.** The check of one patient's sum ran for every `SUM` and `AVG`, also across patients, where values are
clamped first.

**Fix.** The check moved to the lowering of one patient's aggregates.

**Cost.** None.

**Tests.** `test_a_clamped_aggregate_across_patients_cannot_overflow` in `tests/query/test_sql_shapes.py`.
