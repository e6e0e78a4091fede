# A model mixed two columns of one name, and accepted several rows per patient

Found by an independent model tester. `SELECT *, age - 55 AS age` gave a slope of 0.661 for 0.399. SQL with a row per visit was approved
and paid for, and the fit then advised a higher `max_rows_per_patient`, which a model refuses.

**Cause.** Bounds came from the last column of a name, and values from the first. The rows per patient were checked only if their bound was
above its default of 1.

**Fix.** The compiler refuses a formula's column that occurs twice, so an approved request of 0.4 with one is declined as `needs_revision`.
A model's file no longer implies `max_rows_per_patient = 1`: the SQL must prove it, or the author must state it. Refusing all unproven SQL
was rejected, since a table with one row for each patient need not declare that. A fit whose cut-off count shows second rows gives no estimate.

**Cost.** A model of such a table needs the one line. If that statement is false, the fit is still charged.

**Test.** `test_invalid_model_is_refused` and `test_model_of_an_earlier_release_is_right_or_needs_revision` in `tests/inference/test_regression.py`,
and `test_model_whose_patients_have_several_rows_has_no_estimate` in `tests/inference/test_fits.py`.
