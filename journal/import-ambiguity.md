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
| Timestamps | Inferring the zone from the times of day: see below. | A time without a zone is local. One with a zone needs `time_zone`. |
| `NA` in open text of a CSV file | NULL if a numeric column also has `NA`: that shows how the file writes NULL, and not that no patient has the code `NA`. | Refuse, unless the column's pattern excludes it. `--null-value NA` reads R's files. `None` is always refused. |
| `E11.9`, `e11.9`, `E119` | Folding all text: `mm` is not `mM`. | Refuse for codes, and note it for other text. With a `pattern`, take the one matching spelling. |
| The default schema's diagnoses | A strict pattern: files that 0.1 accepted would fail. | Respell what can match, and keep other text. A dot is never placed in digits alone, which may have lost leading zeros. |
| Hours between imported timestamps | A timestamp type: a new kind of value in the checker and both executors. | New requests are refused. Approved ones compile as before. |

**What testing found.** `tests/data/test_import_forms.py` writes a table in generated types, writers, dialects and
parts. Its first run found a misread that none of the 18 had: `2 000,000` became two million, because the pattern
allowed a space and a comma as separators of one number. After that fix, 130 tables in 40 forms each gave their
snapshot or a refusal with a remedy. Of 74 rewritten forms of a sample file, 43 gave its snapshot, 30 were refused
with their cause, and the header alone gave an empty dataset.

**Time zones.** Releases 0.2 and 0.3 inferred whether a column held local midnights stored as UTC, so that Synthea's
files needed no option. Each counter-example added a rule: shares of rows and of distinct dates, two placeholders, the
seasons, the 12-hour form, agreement between files. Three ordinary files were still a day off: `2024-01-31T23:41:07Z`
in Berlin, a local `22:00` in July, and `3:00 PM` for a Tokyo midnight. The guess that frequencies can prove a zone was
wrong, since two valid exports can have the same bytes. Deleting the inference removed about 200 lines and its extra passes over the files.

| Option | Why not |
|---|---|
| Refuse every time but 00:00 until both zones are declared | Local times without a zone are the usual export, and have one sensible reading. |
| Trust a nonzero offset as the hospital's | A database client prints the zone of its own connection. |
| Treat INT96 as local, since it states no zone | Spark writes UTC, so dates would move silently. It needs `time_zone` once it has a time of day. |

A file that relied on the inference now keeps its written dates. So `utc_columns` declares such a column, and the
report has a note whenever `time_zone` meets a time without a zone.

**Not detectable.** A cut that leaves a valid row, leading zeros that every code has lost, and one unquoted delimiter
in every row before an empty last column each give the bytes of a valid export. Refusing a missing final line break
or codes of only digits would catch two of them, but RFC 4180 allows the first, and CPT and SNOMED codes are the second.
`--expected-rows` detects a cut between rows, and a column's `pattern` detects lost zeros. Neither detects a cut within
the last value, so the import guide lists what to check.
