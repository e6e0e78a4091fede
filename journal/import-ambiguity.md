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

## Every refusal in release 0.6

These faults stop the import even then, because skipping would drop a biased part of the data:

| Fault | Remedy |
|---|---|
| `01/02/2024`, where no valid date of that style in the file's column shows whether the day comes first. A marker such as `12/31/2099` does not show it. | Set `date_format` |
| A two-digit year that fits the column's range in two centuries | Set `two_digit_year_start` |
| `1152024` for `%m%d%Y` | Export the leading zeros |
| `1,234` or `12.000`, where no value of the file's column, such as `1.234,50` or `0.125`, proves the reading. If the column's range ends below 1,000, or it has three decimals and the delimiter is a comma, `12.000` is 12, and is refused beside a decimal comma. | Set `decimal_separator` |
| A [time with a zone](../docs/import.md#times-and-time-zones), such as `2024-01-31T23:41:07Z` | Set `time_zone` |
| Codes like `470.0` or `1,000`. A code like `38.93` in the file proves that they are as written, and a float with the same zeros like `99213.0` that they are integers. They are refused without either, with both, and if only another file has one like `38.93`. | `verbatim_columns` or `integer_code_columns` |
| In open text of a CSV file: `None`, or `NA`, unless the column's pattern excludes it. In a Parquet file, `None` if the column is nullable. | `verbatim_columns` or `null_values`. For R's files, pass `--null-value NA`. |
| In open text: a program's NULL word, such as `NULL`, `\N` or `NaN`, that a nonempty `null_values` omits | Add it to `null_values`, or `verbatim_columns` |
| A code without a dot, such as `E8490`, that can be an external cause of ICD-9, if the column also has codes such as `4019` and its pattern is that of ICD-10 | `[values]` with its dot, such as `E8490 = "E849.0"` or `E871 = "E87.1"` |
| In open text or an identifier: a spreadsheet's error value, such as `#REF!` or `####`, or the missing value `.A` of SAS | Correct the export, `null_values` or `verbatim_columns` |
| In open text: a code within quotes or after an apostrophe, such as `'00100`, or any text like `b'E11.9'`, which pandas writes for bytes | Export the plain text, `[values]` or `verbatim_columns` |
| In open text: up to three letters that match an entry of `null_values` or `[values]` only in another case, such as `Nd` for `ND` | Add that spelling, or `verbatim_columns` |
| In a nullable column of a CSV file: a NULL word that is a declared value in another case, such as `None` and `none` | `[values]` or `null_values` |
| A word among numbered identifiers, as in a row of totals | Remove the row, or `verbatim_columns` |
| One code in several spellings, such as `E11.9`, `e11.9` and `E119` | A `pattern` in the schema, `[values]` or `verbatim_columns` |
| Patients who differ only in number format, letter case or Unicode variants, such as `1234`, `01234`, `1 234`, `'1234` and `b'1234'`, or `ab1` and `AB1`, and so may be one; two such spellings among one patient's other identifiers, in any columns and tables | Export one spelling, or `verbatim_columns` |
| An identifier that is verbatim in only some tables | List it in the top-level `verbatim_columns` |
| A float that has lost digits of an identifier, a code or an amount. That includes a number of a million or more whose exponent stands for missing digits, after at least 3 digits, as in `1.23E+06`, and an integer from about 2^53 on with a fraction such as `.00`, unless another one in its file has digits that no float has | Export it as text or as a decimal |
| Bytes that are not UTF-8 in an imported column | Set `encoding` |
| A record of several lines whose quotes violate RFC 4180; `\"` for a quote in an imported column | Export each quote within a value as `""` |
| A quoted value whose lines are also rows, with their delimiters and a patient's identifier | Export the file again, or `multiline_values` |
| Two files of a table with the same content, compressed or not, and several rows | Remove one, or merge them |
| Only some rows end with a delimiter. A row with one field too many, the last of them empty, counts as such. | Correct or remove those rows |
| A data row above the header; a repeated header in another order | Start each file with its header |
| A damaged or truncated compressed file; an invalid last row without a line break; no valid row in a table, or in a file with a wrong number of fields | Export the file again |

So one patient's rows can stop an import, but never change how another's are read. Messages quote the offending value, so treat them as patient data.

## How a mapping's entries match in release 0.6

An entry of `null_values` or `[values]` matches its exact spelling first, then any letter case, then an equal
number: `999` also matches `999.0` wherever that is read as a number. In open text, an entry of up to three letters matches only in its own case, so `NA` leaves `Na`. An entry with a leading zero, such as
`00000000`, is not a number. In a date column, `1900-01-01` also matches that date with any time, in `date_format`
or in any unambiguous spelling. An entry with a time matches only that time, as written.
