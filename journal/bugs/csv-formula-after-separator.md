# A formula after a semicolon or a tab reached a CSV file

**Found by** an independent model tester of the clients.

**Symptom.** The title `Stays by sex;=1+1;` gave the cell `=1+1` when the list of requests was split at semicolons.

**Cause.** Only the start of a cell was checked, although a spreadsheet may split at other separators, and then ignores
the quotes.

**Fix.** The apostrophe also precedes a formula character after each semicolon, tab and line break, with spaces or
quotes between them.

**Cost.** A list with hyphens in a purpose has apostrophes in CSV. JSON is unchanged.

**Test.** `test_csv_cell_is_never_a_formula` in `tests/privacy/test_parameters.py`.
