# The synthea schema refused Synthea's own exports

**Found by.** An independent model tester of studies.

**How it showed.** `731.4574999999998` in `patients.csv` had too many decimals.

**Cause.** The shipped schemas assumed that Synthea rounds its amounts.

**Fix.** Every amount of both Synthea schemas has `round_decimals`.

**Cost and wrong guesses.** An existing dataset keeps its schema until an import names `--schema synthea`.

**Tests.** `tests/data/test_import_records.py`: `test_unrounded_synthea_amounts_are_rounded`.
