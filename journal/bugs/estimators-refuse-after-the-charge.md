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

**Cost.** A researcher who uses neither the check nor a dry run still learns of a refusal after the charge. The proofs are those of the schemas at the submission.

**Earlier requests** have no proofs, so the estimator derives them from [the schemas that the client keeps with the result](life-table-limited-through-other-rows.md). It does so only if each is of the publication that the hospital answered from.
A shipped schema, or that of a later import, can be narrower, and would accept a biased table. So a valid upper limit stays refused if a hospital has imported again before the first read.

**Selected rows.** Every estimator refuses rows that `HAVING` or `LIMIT` selects by noised values, whatever its arguments. The check now says so if the table has a count of patients and a second count, sum or mean.
Of 241 shipped requests, 2 select such rows, and none gets the warning. The other refusals depend on the arguments. A warning for tables whose counts are all of visits would reach 16 of the 241, and was not added.
Totals and copies of cells need none, since naming their key in `by` costs nothing.

**Why the rest stays open.** Two researchers submit the same file, with `HAVING count(*) > 9`. One only reads the table, which is right and documented. The other later passes it to `estimate_proportion`.
Until the charge, every message of both is the same. So a rule refuses both or neither, and refusing the first is a false refusal. The second loses no result: her table stays readable, and only the estimate is withheld.
That argument excludes a refusal, and no other fix. Estimating from the cells below `HAVING` has not been tried. A life table by a stored number still gets no warning, since it looks like a table by age band.

**Tests.** `test_the_refusal_of_a_stored_time_is_known_without_a_dry_run` and one case of `test_an_earlier_request_may_have_an_upper_limit_that_drops_nobody` are expected failures. The others are `test_the_refusal_of_a_proportion_is_known_without_a_dry_run`, `test_a_refusal_of_a_life_table_is_known_before_any_charge`, `test_lower_limit_is_accepted_in_any_spelling` and `test_exhaustive_case_needs_no_else` in
`tests/inference/test_estimator_inputs.py`.
