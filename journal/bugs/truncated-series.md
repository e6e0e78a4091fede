# IN over a series used only its first 2,001 terms

**Found by** an independent model tester of studies. `code IN (SELECT unnest(generate_series(90000, 99999)))` counted 0 for 100.

**Cause.** A series was generated up to one term past the limit, and only a constant table checked that limit. On the same
path a step of 0 matched the start, and a NULL tested against `[]` was NULL where DuckDB gives false.

**Fix.** From version 3 the series itself refuses a term past the limit and a step of 0, and nothing is in an empty list.

**Tests.** `tests/query/test_sql_names_and_lists.py`.
