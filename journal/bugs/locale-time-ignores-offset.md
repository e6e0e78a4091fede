# With `%X` in `date_format`, an import ignored the offset

An independent model tester of imports read `Sun Dec 31 23:30:00 +0000 2023` with `%a %b %d %X %z %Y` and the zone `Europe/Berlin`. It was stored as 31 December, and a count of 1 January was 0 for 300.

**Cause.** A format had a time only if it contained `%H` or `%I`.

**Fix.** `importing/date_formats.py` reads `%X` as `%H:%M:%S`. Such times with an offset now need `time_zone`, like any others.

**Test.** The cases with `%X` of `test_date_format_applies_the_half_of_the_day_and_an_offset` in `tests/data/test_import_spellings.py`.
