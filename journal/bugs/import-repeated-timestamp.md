# One repeated timestamp moved the dates of other rows

**Today.** Release 0.4 stopped inferring time zones, which deleted this rule and its tests. A time without a zone is local. The rest of this entry is from the time of the bug.

**Found by.** An independent model tester of the import fixes.

**How it showed.** Beside 40 rows of `9999-12-31 23:59:59`, 90 Berlin midnights stored as UTC were a day early. Beside
80 rows at 12:00, local times of 23:00 were a day late. No release misread these two files.

**Cause.** The midnight rule had begun to count rows instead of distinct values. It also asked whether any time from
10:00 on dominates, not whether that time is a midnight in `time_zone`.

**Fix.** Only the midnights of `time_zone` count as such. Times in the usual marker years do not count against them.
With `time_zone`, the import stops if the distinct dates contradict the row counts, which covers other placeholders, and
a lone 23:00 among times of 00:00 on three or more dates.

**Cost.** One more scan of a column that has a possible midnight. Without `time_zone`, a placeholder in an ordinary year
still hides midnights; a test marked as expected to fail shows that.

**Tests.** `tests/data/test_import_markers.py`.
