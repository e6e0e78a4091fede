# An unclosed quote merged two patients' rows, and valid values of several lines were refused

**Found by.** Independent model testers of clients and of studies.

**How it showed.** With notes such as `"laceration, 2\""`, 950 of 1,000 patients were imported, and 50 got the next
row's outcome. A valid address of two lines was refused, with no option.

**Cause.** Arrow accepts text after a closing quote. The only guard counted the delimiters on each line of a value, so
one comma in a note defeated it, and one in an address triggered it. Block boundaries came from the parity of quotes,
which a literal quote inverts.

**Fix.** A record of several lines, also the header, must be strict RFC 4180. Two stray quotes can still pair up into a
valid record, so a value is refused if its lines have at least the delimiters of rows and an identifier in the patient's
field; `multiline_values` accepts it. A backslash-escaped quote in an imported column is refused. The parity decides a
boundary only if every opening quote starts a field.

**Cost and wrong guesses.** Strictness alone misses two ditto marks in successive rows. 2 million rows that each have a
two-line note take 3.7 to 4.5 s on 4 cores, against 1.5 to 2.6 s (three alternating runs on a loaded machine).

**Tests.** `tests/data/test_import_records.py`: `test_random_notes_never_merge_rows` and the other tests of quotes.
