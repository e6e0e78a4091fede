# A constant local 22:00 moved the dates of one season

**Today.** Release 0.4 stopped inferring time zones, which deleted this rule and its tests. A time without a zone is local. The rest of this entry is from the time of the bug.

**Found by** an independent model tester of the import fixes.

**Symptom.** With `time_zone = "Europe/Berlin"`, a column whose every time is 22:00 had its summer dates moved by a day,
and one of 23:00 its winter dates.

**Cause.** The share of midnights counted every time that is a midnight in some season, but only those of the right
season were converted.

**Fix.** Real midnights follow daylight saving time. The column is refused if more dates have the other season's time
than have any other time. A file with one season only has the same bytes as an export of midnights, which the guide
promises to convert, so that case stays open.

**Test.** `tests/data/test_import_markers.py`: `test_constant_time_in_both_seasons_is_refused`, and the expected failure
`test_time_with_another_meaning_than_documented_is_refused`.
