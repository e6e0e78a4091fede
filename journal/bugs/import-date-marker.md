# A date in `null_values` missed the same date in a timestamp

**Found by.** An independent model tester of the import fixes.

**How it showed.** With `null_values = ["1900-01-01"]`, `1900-01-01 00:00:00.000` was stored as a date. In Parquet, the
other rows of the chunk decided.

**Cause.** Keys were compared with the text, and Parquet timestamps were truncated first only in some chunks.

**Fix.** Keys of `null_values` and `[values]` and the values of a date column are normalized alike. A Parquet chunk near
the date of a key is not truncated. A date in `null_values` also matches after `time_zone` is applied.

**Cost.** Such chunks take the slower text path.

**Tests.** `tests/data/test_import_markers.py`.
