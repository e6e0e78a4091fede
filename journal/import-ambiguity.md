# Exports with two readings

**Problem.** Release 0.1 misread or refused each of 18 tiny, ordinary exports. Three causes covered the misreads: every
Parquet value was printed and parsed again (`7.0000000000` became a second patient); a guess from the delimiter or
the first batch held for the whole file (`12.000` beside `1.234,50` was 12); and one list of NULL markers served
every type (`Na`).

**Rule.** A value with two readings needs proof of the same kind from its own column: `31.01.2024` says nothing about
`3/10/2024`, and `12.50` does not make `1,234` a thousand. The proof comes from the value's chunk, or else from the
file's first chunk that has any, so chunks convert independently. Without proof the import stops and names one option.

| Case | Rejected | Chosen |
|---|---|---|
| Patients `7` and `007`, `ab1` and `AB1` | Merging: base-64 identifiers differ only in case. Keeping both: doubles one patient's privacy loss. | Refuse if both occur. They hash alike, so one block sees both. UUIDs are canonical. |
| UTC timestamps | Always requiring `time_zone`: Synthea's files would need an option. | Refuse a column with one time of day, or two an hour apart. Other timestamps keep the date as written. |
| `NA` in open text of a CSV file | Always refusing: it is R's default. | NULL, unless the column is not nullable or has codes such as `K`. `None` is always refused. |
| `E11.9`, `e11.9`, `E119` | Folding all text: `mm` is not `mM`. | Refuse for codes, and note it for other text. With a `pattern`, take the one matching spelling. |
| The default schema's diagnoses | A strict pattern: files that 0.1 accepted would fail. | Respell what can match, and keep other text. A dot is never placed in digits alone, which may have lost leading zeros. |
| Hours between imported timestamps | A timestamp type: a new kind of value in the checker and both executors. | New requests are refused. Approved ones compile as before. |

**What testing found.** `tests/data/test_import_forms.py` writes a table in generated types, writers, dialects and
parts. Its first run found a misread that none of the 18 had: `2 000,000` became two million, because the pattern
allowed a space and a comma as separators of one number. After that fix, 130 tables in 40 forms each gave their
snapshot or a refusal with a remedy. Of 74 rewritten forms of a sample file, 43 gave its snapshot, 30 were refused
with their cause, and the header alone gave an empty dataset.

**Not detected.** Local midnights stored as UTC in a column without any zone; `NA` as the only letter code of a nullable
CSV column; and leading zeros that an export has already dropped from every code.
