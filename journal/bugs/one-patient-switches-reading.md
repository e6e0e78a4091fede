# One patient's value changed how an import read everybody's

Found by an independent model tester of privacy.

**Symptom.** With 2,000 codes `470.0` and 3,000 codes `99213.0`, a count of `'470'` at epsilon 0.1 was 1,991. One more patient with `38.93` made it -11.
One patient's `1.234,5` likewise turned everybody's `4.500` into 4,500. By reading, one row without a final delimiter made all rows with one invalid, which `--on-invalid skip` dropped.

**Cause.** Three decisions had a default that held while some value was absent, and another reading once it was present.

**Fix.** A further fact may turn a refusal into a reading, or a reading into a refusal, but never one reading into another. Dates already worked so.

| Decision | Now |
|---|---|
| `470.0` | A dotted code proves that it is as written, and a long float that it is an integer. Both together refuse it. |
| `4.500` | Where the schema's default would read decimals, a decimal comma refuses it. |
| A final delimiter | A row of the other form stops the import, also with `skip`. A row with an evident unquoted delimiter, as in `Smith, Ann`, is still only invalid, unless its file has no valid row: a further model tester switched 1,000 such rows in the second of two files. |

The tester suggested refusing `470.0` always. That would need an option for every float column that pandas writes, although such a file has only one reading.
Counting the rows of each form, and taking the majority, was rejected because a threshold is again something that one patient can cross.

**Cost.** Open text with `2.5`, `100.0` and `1000.0` needs `verbatim_columns`, which the shipped schemas have for such columns. A comma-delimited file with `12.000` for twelve thousand
in a column of three decimals needs `decimal_separator`. Three existing tests pinned exactly these readings, and now expect the refusal or use an unambiguous file.

**Tests.** `tests/data/test_import_neighbours.py` imports every set of up to three spellings, and compares each accepted set with its accepted supersets.
