# A frequent placeholder hid local midnights stored as UTC

**Found by** an independent model tester of the import fixes.

**Symptom.** Without `time_zone`, a column of `23:00:00Z` was refused, but accepted, one day early, once over a quarter
of its rows held one placeholder in an ordinary year. 0.2 refused both.

**Cause.** The test counts rows since the fix for the division into files, and one repeated value outvoted the others.

**Fix.** The file's rows are counted by time and date, which is bounded, and the test is repeated without the one or two
most frequent entries. Counting distinct dates would have needed a scan of every timestamp column as text, because no
chunk has to show the file's majority of dates. For rows there is such a chunk, so the scan still happens only after a
chunk has mostly quarter hours. A chunk that covers at most two dates now also starts it.

**Test.** `tests/data/test_import_markers.py`: `test_placeholders_do_not_hide_midnights`.
