# An import ignored PM, an offset, a directory's value or a commit log

Found by independent model testers of clients, import and earlier leads.

| Symptom | Cause | Fix |
|---|---|---|
| `01:30 PM` under `%H:%M %p %z` moved to the day before | `strptime` ignores `%p` without `%I`, and a literal PM | The text's half of the day applies. `%I` without one is refused if a zone makes it decide the date. |
| A literal `+0000` before the year was ignored | Only the format's end was searched | Everything after the hour is searched. |
| A constant replaced `visit_type=emergency` for files that a glob named | Only directories below a named path gave values | Every directory of the path does. |
| Equal files under `export_date=1` and `export_date=2` doubled all rows | Any directory value told files apart | Only one that a column takes does, and the others are listed as ignored. |
| Equal files were not detected once compressed | The stored bytes were compared, and gzip stores a name and a time | Files with equal row counts are compared by their content. |
| With `skip`, a British export lost every row in BST | A named zone that failed to parse was an ordinary invalid value | It stops the import. |
| `None` in a Parquet file's text became a code | Parquet was trusted to have real NULLs, but `str` runs before the file is written | It is ambiguous in a nullable column, as in CSV. |
| `cluster up --from-files` ignored a `.zip` | Its own list of suffixes lacked it | The list has it. |
| 160 rows for 100 beside `_spark_metadata` or `_committed_111` | Neither log was known | The first is refused. The second is read, since every ordinary Databricks export has it. |
| Booleans `1.0` and `0.0` were refused | Only `1` and `0` were known | A fraction of zeros is removed. |

The first fix refused every file that no commit listed. A further model tester found in the published source of the commit protocol that a vacuum deletes the markers of old jobs,
and that a file without one counts as committed. The check now follows the job id in a file's name. No real Databricks export was available.

**Tests.** `tests/data/test_import_spellings.py`.
