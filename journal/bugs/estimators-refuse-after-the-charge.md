# Estimators refused only after the charge, and refused valid limits and bins (partly open)

Independent model testers found both. `age BETWEEN 1 AND 110` and `CASE WHEN days <= 30 ... WHEN days >= 31` lose no patient with a later time, but a survival estimate refused them once the run was paid.
No command gave any estimator's refusal beforehand.

**Cause.** Only a run's or a catalog's result had what an estimator reads, and a result has no schema.

**Fix.** The author's client binds the SQL with every dataset's schema, and records in the request the suspect tests that drop no later time and the `CASE`s that cover every
time (`inference/redundant_tests.py`). A dry run has what estimators read, so each refuses it as it would refuse the result. `request check` calls `estimate_survival` on zeros for a table
with two counts of patients by a difference, and states its refusal. `request submit` prints it too.

| Rejected | Reason |
|---|---|
| Refusing the request | The same SQL is a valid histogram, and a request does not name its estimator. A key that names it would be a new feature. |
| Stating the refusal for every numeric key | Most tables by age band or calendar year declare a part of their range, and would get it. |
| Putting the proofs in the release | Hospitals with different ranges in their schemas would derive different releases. |

**Cost.** A researcher who uses neither the check nor a dry run still learns of a refusal after the charge. A request of an earlier release has no proofs, so its valid upper limits
stay refused. Taking its proofs from the shipped schemas would accept a biased table from a hospital with a wider range. The proofs are those of the schemas at the submission.

**Why the rest stays open.** Two researchers submit the same file, with `HAVING count(*) > 9`. One only reads the table, which is right and documented. The other later passes it to `estimate_proportion`.
Until the charge, every message of both is the same. So a rule refuses both or neither, and refusing the first is a false refusal. The second loses no result: her table stays readable, and only the estimate is withheld.
That argument excludes a refusal, and no other fix. Three have not been tried: stating every estimator's refusal in `request check`, estimating from the cells below `HAVING`, and deriving an earlier request's
proofs from the datasets' schemas whenever the client has them. The last would also find [a limit through other rows](life-table-limited-through-other-rows.md) in an earlier request with its own column.

**Tests.** `test_the_refusal_of_a_proportion_is_known_without_a_dry_run` is the expected failure. The others are `test_a_refusal_of_a_life_table_is_known_before_any_charge`, `test_lower_limit_is_accepted_in_any_spelling` and `test_exhaustive_case_needs_no_else` in
`tests/inference/test_estimator_inputs.py`.
