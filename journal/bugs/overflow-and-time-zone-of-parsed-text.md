# Parsed text overflowed silently, or depended on the machine's time zone

Independent model testers found both. `procedure_code::BIGINT * 1000 + age > 0` counted 200 of 300 patients. `strptime` with `%z` counted 10,000 under UTC and 0 in New York.

**Cause.** The overflow check exempted integer arithmetic without a range, because DuckDB fails there too. But DuckDB raises an error, and here the row became NULL.
With a zone, `strptime` returns a timestamp that the cast to a date reads in the process's zone.

**Fix.** Both are refused before any charge. `strptime` was the only source of a value with a time zone, since casts name their types from a list.

**Cost.** A sum, difference or product of a parsed `BIGINT` needs a cast to `INTEGER` or `DOUBLE`, or `LEAST`.

**Test.** `test_sql_with_another_meaning_than_it_shows_is_refused` in `tests/query/test_sql_ambiguities.py`.
