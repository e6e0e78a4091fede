# A life table's check accepted every condition that it could not decide

An independent model tester of estimates showed twelve forms on real processes, each without a notice. For a survival of 0.783, a calendar limit on the end such as `last <= DATE '2020-12-31'` gave 0.536.
`NOT EXISTS` of a later visit with `abs`, `date_trunc` or a bounded `BETWEEN` gave about 0.62. So did a window on exits below `max(admit_date) - start`, and one whose exits a join with a list of codes selects.

**Cause.** [Both](time-filter-check-depends-on-spelling.md) [checks](life-table-limited-through-other-rows.md) refused only what they had proved wrong. Each new function, or a limit on only some patients, was undecided and passed.

**Fix.** For a time that is a difference of dates, `inference/end_trends.py` must prove that no condition turns from TRUE to FALSE as the end gets later. It derives whether each expression can rise, fall, become NULL or cease
to be NULL. An operation without a rule can do all of these. `inference/end_dates.py` evaluates a monotone test on the day after the start and on the schema's last day, for the extremes of the start and of the parameters.
That shows a washout period to be constant. An aggregate keeps its earlier rows, unless they are the end's own and the start's row is not among them. `limited_keys` now holds the SQL of the test, which the refusal names.

| Life tables of `tests/inference/life_tables.py` | At ae2ddb37 | After |
|---|--:|--:|
| Invalid and accepted, of 570 | 160 | 0 |
| Valid and refused, of 591 | 0 | 0 |

The fix was developed on that table, and on about 550 further cases. Of the tester's 144 OMOP cohorts, which it had not seen, it first refused 4: a visit within 30 days of a start of another table. That was corrected.
Among 1,000 mutated tables one had no possible start, and raised an OverflowError, which is fixed. The 258 requests of the docs, examples, benchmarks and tests got no warning about a survival estimate.

**Cost.** The median check rose from 0.06 to 0.08 s, and a mutated table with three parameters took 3 s. These were accepted before, and are now refused with the spelling that works:

- `last <= death + 30`, or no visit after death, if the time does not read the date of death.
- A study end as a filter on visits that the start's row need not pass, as with a visit type, `admit_date > start`, or a start of another table.
- An exclusion by a window that begins after the start, also before a landmark that is written `last - start - 365` and not `last - (start + 365)`.
- A calendar period on `treated`, if the time is `greatest(last, treated) - start`.

**Limits.** A condition that reads no date of the end's table remains a [choice of cohort](life-table-filter-on-a-copy.md), and so does a count of distinct dates or years. The two earlier checks stay, since they also cover limits through other rows on a stored number.

**A time that one row has.** An independent model reviewer found that a length of stay under `start + days <= DATE '2020-12-31'` or `days % 30 = days` was accepted, and so was a calendar limit on a first discharge.
The proof was required only of a difference between two rows' dates. Now a stored number, the stay in `admit_date + length_of_stay`, and the end date of the start's own row also rise in it. No later row is assumed, and the filters
that select the row remain the cohort's definition. On 8 ways to compute such a time, invalid tables that were accepted fell from 56 of 56 to 0, and other tables that were refused rose from 1 of 176 to 9. The 8 new ones require a visit
after the discharge, which a longer stay can fail. The analysis raised no error on 241 shipped and 521 generated statistics.

That costs a refusal of `year(discharged) = 2020` after the stay has been picked, whose bias is small if stays are short. The same test before the pick is accepted. The bias of these forms was not measured.

**Tests.** `tests/inference/test_limited_keys.py` and `tests/inference/test_unproved_limits.py`. [Further forms](life-table-limited-through-its-event.md) were found later.
