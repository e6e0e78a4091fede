# Rows were lost with exit code 0

**Today.** Fixed. A plain file that is cut after a valid row equals a complete file, so only `--expected-rows` can detect it. A test of that option replaced the expected failure. The rest of this entry is from the time of the bug.

**Found by.** Independent model testers of clients and of studies.

**How it showed.** A truncated file replaced 10,000 rows with 2,524 under `skip`. Later xz streams, rows above a
repeated header, and `emergency_visits.csv` beside `visits.csv` were dropped. A repeated header in another order swapped
columns under `skip`.

**Cause.** The reader added the final line break itself. `lzma.LZMAFile` ignores whatever does not start a valid stream.
Everything above the header was a title, and every other entry of a directory another table.

**Fix.** An invalid last row without a line break stops the import. A reader on `LZMADecompressor` skips padding and
raises on anything else. A row with an identifier above the header is refused, and titles are counted. So is a reordered
header refused, and a second entry with a single table's columns.

**Cost and wrong guesses.** Importing that second entry could double the rows of a backup. Schemas of several tables
cannot compare columns, since Synthea's `careplans.csv` has those of `conditions.csv`. A plain file that is cut where a
valid row remains equals a complete file, and stays undetected.

**Tests.** `tests/data/test_import_records.py`, with an expected failure for that last case.
