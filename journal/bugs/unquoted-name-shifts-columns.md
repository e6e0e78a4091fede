# An unquoted "Last, First" shifted the columns of a CSV file

**Today.** The remainder has the bytes of a valid file, so its expected failure was deleted in release 0.4. The rest of this entry is from the time of the bug.

**Found by** an independent model tester of clients. With such a name in every row and an empty last column, `diagnosis_code` held the first name: 0 rows for 500.

**Cause.** One extra empty field in every row was taken for a delimiter at the end of each line.

**Fix.** Not if each of the first rows also has a field that starts with a space and a letter, and the header has none. The rows then have too many fields.
`Smith,Ann` without a space gives the very bytes of a file with trailing delimiters, and stays an expected failure.

**Tests.** `test_unquoted_delimiter_is_not_taken_for_a_trailing_one` and `test_export_that_lost_information_without_a_trace_is_refused` in `tests/data/test_import_records.py`.
