# Keys and conditions that can never match were charged, and counted 0 (partly open)

Independent model testers of the SQL, the console and the clients found them: weeks from a Wednesday, bands from 18, month ends from 30 April, one entry for two
branches of a union, `LIKE '%I214%'`, `hba1c = NULL`, and literals in Unicode's form NFD.

**Cause.** Only texts of stored columns were checked, and only against a pattern that allows `A00.I214`. Import normalizes texts, and requests did not.

**Fix.** The client applies the [rule for keys](../unmatched-keys.md) and refuses a `WHERE` that leaves a number or a date no range, at submission and before a run of an earlier
request. A letter with three digits counts as a code without its dot, wherever the pattern lets it stand. Two digits would be too few: `T50.A11A` is a real code.
Literals, keys and parameters are converted to NFC. `request check` warns of an `expires_on` that has passed.

Generating month ends from a `min` on a month's last day was rejected, since it would change the keys of approved requests.

**Open.** A text key whose values cannot be listed, such as `strftime` of an unbounded date, is not checked. Nor are a run's numbers and dates, so `min_age` 80 with `max_age` 18 is charged.
That check would bind the SQL again for every run, also in a burst, and was not built.

**Tests.** `tests/query/test_unmatched_keys.py` and `tests/query/test_sql_ambiguities.py`. Each has an expected failure for one open part.
