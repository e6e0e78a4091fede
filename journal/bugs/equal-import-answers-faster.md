# The first run after an import showed whether any row had changed

An independent model tester of privacy found it.

**How it showed.** The first run took 41 to 98 ms after an import of equal rows, and 401 to 472 ms with one more patient. A threshold was right in 30 of 30 imports.

**Cause.** Chunks, plans and estimates were cached by snapshot id, which is a hash of the rows.

**Fix.** They are cached by snapshot id and publication id. Every replica evicts the chunks of a replaced import, whether or not its snapshot stays. The same trial then took 453 to 496 ms and 455 to 489 ms, and was right in 15 of 30.

**Not adopted.** Evicting at the publication, with the old keys. A run of the earlier import that is still queued would load the chunks again, and so warm them for the new one.

**Cost.** An import of equal rows is loaded again, and so is a replaced import for the runs that were queued on it.

**Tests.** `test_an_import_of_equal_rows_loads_and_maps_them_again` in `tests/owner/test_sealed_arrays.py`, and `test_an_import_of_equal_rows_is_planned_again` in `tests/owner/test_queued_runs.py`.
