# A model of 0.4 with second rows was charged, and gave no estimate

An independent model tester found it, in checking [the fix of ambiguous rows](model-accepts-ambiguous-rows.md). With `GROUP BY patient_id, exposed` and two rows for 1% of the patients,
each fit of an approved request cost its whole epsilon and failed. The fit that 0.4 had stored lost its coefficients, and `request resubmit` returned the same request.

**Cause.** 0.4 set `max_rows_per_patient = 1` in every model, and the new code read that as the author's statement. Only a submission checked the rows.

**Fix.** The compiler checks them, and counts the bound as stated only from version 5 on. Hospitals therefore decline such a request as `needs_revision`, uncharged, and `resubmit` refuses it
with the remedy. A stored fit of version 4 keeps its estimate and its cut-off notice.

**Cost.** A model of 0.4 whose SQL does not prove one row for each patient needs a new request, even if its data have no second row.
A fit whose author falsely states the bound still pays for every round. Stopping after the first would leave an unfinished fit, which each later call would resume even after the data were corrected.

**Tests.** `test_model_of_an_earlier_release_is_right_or_needs_revision` in `tests/inference/test_regression.py`, and
`test_model_whose_patients_have_several_rows_has_no_estimate` in `tests/inference/test_fits.py`.
