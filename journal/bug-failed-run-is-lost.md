# A hub restore turned a failed run into `ConflictError`

**Found by** an independent model tester of histories. Nothing was charged, and every exclusion had a record.

**Cause.** A run is rebuilt from its signed document, which only a contributor keeps.

**Fix.** A recovery keeps the exclusions of each lost run that can have had no partial. When the researcher submits the run again, with the same
hospitals, the hub ends it with those exclusions at once. It counts once toward `max_runs`.

**What remains.** Until then, reading the run by its id gives `ConflictError`. If no hospital pulled the run, two runs that differ only in their parameters leave
equal disks, and a result shows its parameters. An outside witness must not get the document, since a run is private to its researcher and its hospitals.
A declining hospital could keep it, at a run's size for each decline. That was not tried.
A failed run stays lost if it excluded a hospital at its admission, as `removed` or `revoked`, since only a contributor records that. If a contributor was abandoned,
the same key with only the other datasets gives `failed` instead of `ConflictError`. Neither is charged.

**Tests.** `test_a_run_that_every_hospital_has_missed_is_not_computed_again` and the following test in `tests/hub/test_lost_results.py`,
`test_a_run_that_every_hospital_declined_is_never_charged` in `tests/faults/test_hub_restores.py`, and an expected failure in `tests/hub/test_restore_limits.py`.
