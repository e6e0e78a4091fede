# "The latest matching visit" returned the wrong row, and one patient switched that on for all

**Found by** an independent model tester of SQL. A correlated `ORDER BY visit_id DESC LIMIT 1` with a range on
another column and one more condition returned another row. It did so only while `visit_id` increased with the
date in the whole snapshot, so one patient with two ids out of order moved a count of sensitivity 1 by 1,082.

**Cause.** Two mistakes met. The search sorted the right rows by its own key, but the sort keys kept
`reversed_operand`, which says that the last row wins. And the engine replaced an identifier by the row number
if the manifest said `is_increasing`, a fact about all patients. The first gave a wrong row; the second turned
any such bug into unbounded sensitivity.

**Fix.** `RangeMatches` drops `reversed_operand` when it reorders rows. These choices of a method by other
patients' data are deleted:

- `is_increasing` and `is_unique`. An identifier has a public encoding, and `OrdinalArray` computes an omitted array.
- A block's mean range length, which chose between testing pairs and searching, and between a sort and a wavelet matrix.
- Whether a block was already in descending order, had one row per patient, or had few changes of a key or cell.
- A private dictionary's size, which chose between a table of stamps and a sort, and how keys were packed.

The data still choose how rows are read (stored form, index, mask or copy, the side that is read first). Those
return the same codes, and `tests/engine/neighbours.py` checks that they add up.

**Cost.** Orderings and groups by `visit_id` need a sort or a table, and short ranges a search.

**Tests.** `tests/engine/test_patient_isolation.py`: the first two tests.

**Regression.** The public range of an identifier first covered one table's rows, although ranks span all tables. A
model tester got 40,000 for a patient's 60,000 distinct identifiers. The range is now the sum over the tables.
