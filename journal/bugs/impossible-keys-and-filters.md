# Keys and conditions that can never match were charged, and counted 0

Independent model testers of the SQL, the console and the clients found them: weeks from a Wednesday, bands from 18, month ends from 30 April, one entry for two
branches of a union, `LIKE '%I214%'`, `hba1c = NULL`, and literals in Unicode's form NFD.

**Cause.** Only texts of stored columns were checked, and only against a pattern that allows `A00.I214`. Import normalizes texts, and requests did not.

**Fix.** The client applies the [rule for keys](../unmatched-keys.md) and refuses a `WHERE` that leaves a number or a date no range, at submission and before a run of an earlier
request. A letter with three digits counts as a code without its dot, wherever the pattern lets it stand. Two digits would be too few: `T50.A11A` is a real code.
Literals, keys and parameters are converted to NFC. `request check` warns of an `expires_on` that has passed.

Generating month ends from a `min` on a month's last day was rejected, since it would change the keys of approved requests.

**Unlisted texts.** `'2020-1'` passed for `strftime` of an unbounded date, and `'None'` for `coalesce(procedure_code, 'none')`. `query/analysis/key_texts.py` builds a regular expression
that matches every text of a key from its formats, concatenations and branches, and a declared value must match it. A word that resembles an undeclared label of the key is refused too.
A column of free text remains unchecked, and must: a check that told a stored value from a misspelled one would reveal, without noise, that some patient has it.

**Reversed ranges.** `min_age` 80 with `max_age` 18 was charged. Binding the SQL for every run would slow a burst, so the author's client records in the request the pairs of limits that
some parameter values reverse (`query/parameter_ranges.py`), and a run compares only those. An earlier request gets them from its plan. A range that every row must meet is refused even
if one end is a constant. Any other can be empty on purpose, so it is refused only if both ends are parameters that bound nothing from the other side. `NOT BETWEEN` and
SQL that compares the parameters itself are left alone. Of the repository's 228 request files without a model, only four of the starter library have such a range.
A new client's first run of such a request takes another round trip, since the hub refuses a run that its client has not checked.

**Gaps and a regression of that check.** A further model tester was charged for a reversed range over cells, and for `age > 64 AND age < 65`. The check now reads the output plan's last filters too, and
knows that no whole number or date lies between adjacent ones. It had also refused an empty excluded period under `NOT IN`, `NOT EXISTS` or `count_if(...) = 0`, which release 0.4 ran. It now skips
the rows that a join excludes, and refuses equal ends only in a range that every row must meet.

**Tests.** `tests/query/test_unmatched_keys.py`, `tests/query/test_sql_ambiguities.py` and `tests/cli/test_empty_ranges.py`.

An independent model reader checked the argument for what remains, and found it sound.
