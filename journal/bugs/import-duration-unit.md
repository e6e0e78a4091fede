# A Parquet duration was stored as a count of its storage unit

**Found by** an independent model tester of studies.

**Symptom.** 90 seconds became 90 in one file and 90,000 in another.

**Cause.** Arrow prints a duration without its unit.

**Fix.** A schema has no units, so a duration is refused with the remedy.

**Test.** `tests/data/test_import_sources.py`: `test_duration_is_refused`.
