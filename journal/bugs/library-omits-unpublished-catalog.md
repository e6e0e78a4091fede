# The Library page omitted an approved catalog until its first run

**Found by** an independent model tester of the console.

**Symptom.** The guide says that the page lists both kinds of requests that are approved for every researcher. A catalog without a result was missing, and a library with only that was called empty.

**Cause.** The page listed publications, not catalogs.

**Fix.** It lists the other integrated catalogs separately, with the author who can run each.

**Test.** `test_the_library_serves_a_colleague` in `tests/console/test_library.py`.

The same report noted that a downloaded report has no chart without the `notebook` extra. The guide to studies says so, and the report names the remedy, so that is unchanged.
`test_estimates_by_hospital_and_report_of_a_run` in `tests/inference/test_fits.py` now covers it.
