# Estimators accepted selected, repeated and overlapping rows

Found by independent model testers. Table 1 had 28,008 patients for 20,000 after a join with overlapping cohorts. A log-rank test took the
totals of a `ROLLUP` as a group. After `HAVING count_if(died) >= 5`, 2% of a proportion's intervals covered.

**Cause.** Estimators saw only the finished table, and guessed from its columns whether rows could overlap.

**Fix.** `inference/lineage.py` evaluates the output plan again with each scan's keys as added columns, which gives the cell behind every
value. Within one estimate, a column's values must be distinct cells of one aggregation, and no condition of the plan may read a measure.
A static test of joins was not used, since it cannot tell disjoint ranges from overlapping ones.

**Cost.** Arms that `UNION ALL` stacks can no longer be compared, even if their filters are disjoint. One `GROUP BY` gives the same table.
An estimator evaluates the output plan once more.

**Test.** `test_repeated_cell_is_refused`, `test_total_of_a_rollup_is_no_group_to_compare` and `test_rows_that_noise_selected_are_refused` in
`tests/inference/test_estimator_inputs.py`.
