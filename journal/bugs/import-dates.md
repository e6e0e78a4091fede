# Imported dates were a day, months or a century off

**Found by.** Independent model testers of clients and of studies.

**How it showed.** With a `date_format`, `time_zone` was ignored. `12.03.45` became 2045, `1152024` 5 November, and a
Berlin midnight of July 2038 the day before. Midnights in SAS or 12-hour form escaped the midnight rule.

**Cause.** The offset that `strptime` parsed was dropped, and its pivot year and greedy digits were trusted. Arrow
applies no daylight saving time after 2037. The midnight rule matched only one spelling of a time.

**Fix.** A `date_format` is translated to ISO 8601 first, so all forms share one path. The column's range or
`two_digit_year_start` gives the century. Adjacent fields must have their full width. `zoneinfo` gives the offsets from
2038 on.

**Cost and wrong guesses.** A column in which every time is `11:00 PM` or `2:30:00 PM` now needs `time_zone`, as in
24-hour form. A first version also refused `2:30 PM`, which 0.2 accepted and a test required. Daytime in that form is
read as written again, so Tokyo's midnights as `3:00 PM` go undetected without `time_zone`.
With it, they are refused, since Auckland's default time `12:00 PM` looks the same. A first
pattern for times without a zone also matched `+00:00`, which the new test showed. Without `time_zone`, UTC timestamps
with varied times still keep their UTC date.

**Tests.** `tests/data/test_import_values.py`.
